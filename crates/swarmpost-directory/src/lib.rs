//! The directory's logic: admission, placement and map signing.
