//! Histories of what clients saw, a checker for each promise, and the report.
