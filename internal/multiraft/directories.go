package multiraft

// ListTableDirectoryNames returns the directories beside the database in which a Host saves rows.
func ListTableDirectoryNames() []string {
	return []string{quarantineDirectoryName, unprovenDirectoryName}
}
