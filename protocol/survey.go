package protocol

// HashSurveyNonce returns the Merkle leaf of a host's recovery nonce in a survey.
func HashSurveyNonce(host uint32, nonce uint64) Hash {
	return hashTagged(tagSurveyNonce, encodeUint32(host), encodeUint64(nonce))
}

// HashSurveyClaims returns the hash of the encoded claims of an answer to a survey.
func HashSurveyClaims(claims []byte) Hash { return hashTagged(tagSurveyClaims, claims) }
