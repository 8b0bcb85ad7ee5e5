//go:build mixedformats

package main

func init() { version1TableShare = 0.4 }
