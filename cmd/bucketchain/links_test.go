package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```$")
	linkPattern        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	sourcePathPattern  = regexp.MustCompile("`((?:api|client|cmd|deploy|docs|internal|journal|protocol|scripts|sdk)/[a-z0-9_/.@-]+)`")
)

func readProse(t *testing.T, path string) string {
	return codeBlockPattern.ReplaceAllString(readFile(t, path), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksAndSourcePathsInTheDocsResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "sdk/typescript/*.md"} {
		pages, err := filepath.Glob(filepath.Join(repositoryDirectory, pattern))
		if err != nil || len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			prose := readProse(t, page)
			for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
				target, anchor := page, link[2]
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(page), link[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s: %v", page, err)
				} else if anchor != "" && !slices.Contains(listAnchors(t, target), anchor) {
					t.Errorf("%s: %s has no heading #%s", page, target, anchor)
				}
			}
			for _, path := range sourcePathPattern.FindAllStringSubmatch(prose, -1) {
				if _, err := os.Stat(filepath.Join(repositoryDirectory, path[1])); err != nil {
					t.Errorf("%s: %v", page, err)
				}
			}
		}
	}
}
