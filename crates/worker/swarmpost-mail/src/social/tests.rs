use proptest::prelude::*;

use super::listing::safe_file_name;

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_file_name_stays_in_its_folder(name in r"([./\\ \x00\x1b:a-]|\.\./|\u{202e}|é){0,300}") {
        let safe = safe_file_name(&name);
        let parts: Vec<_> = std::path::Path::new(&safe).components().collect();
        prop_assert!(matches!(parts[..], [std::path::Component::Normal(_)]), "{safe:?}");
        prop_assert!(!safe.starts_with(['.', '-']) && !safe.contains(['\\', '\0', '\x1b', '\u{202e}']), "{safe:?}");
    }
}
