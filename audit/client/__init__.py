"""The viewers, which record every request and reply."""
