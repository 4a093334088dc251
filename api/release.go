package api

// Release is the version that the binary, its archive and the npm package share. Only the rolling-upgrade scenario changes it.
var Release = "0.4.0-dev"
