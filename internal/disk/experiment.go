package disk

import (
	"os"
	"strconv"
)

// GetExperimentSetting returns the integer in the environment variable name, or fallback.
func GetExperimentSetting(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
