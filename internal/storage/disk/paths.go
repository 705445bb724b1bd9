package disk

import "path/filepath"

// IsInsideDirectory reports whether path is directory or is below it, or would be once both are created. It follows symbolic links in both.
func IsInsideDirectory(path, directory string) bool {
	relative, err := filepath.Rel(resolvePath(directory), resolvePath(path))
	return err == nil && filepath.IsLocal(relative)
}

// resolvePath returns the absolute form of path, with the symbolic links of its longest existing prefix followed.
func resolvePath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}
