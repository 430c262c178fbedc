//! The spreadsheet as people save it, and as they get it wrong.

use swarmpost_staff::STAFF_MAX;
use swarmpost_staff::sheet::parse;

const PLAIN: &str = "id,name,office,teams\n007,Amina Yusuf,Goma,Water;Night shift\nE2,\"Dupré, Zoé\",,\n";

fn people(text: &str) -> Vec<String> {
    let rows = parse(text).unwrap_or_else(|problems| panic!("{text:?}: {problems}"));
    rows.into_iter().map(|row| format!("{}|{}|{}|{:?}", row.id, row.name, row.office, row.teams)).collect()
}

fn problems(rows: &str) -> String {
    parse(&format!("id,name,office,teams\n{rows}")).unwrap_err().to_string()
}

#[test]
fn every_way_of_saving_it_gives_the_same_people() {
    assert_eq!(people(PLAIN), [r#"007|Amina Yusuf|Goma|{"Night shift", "Water"}"#, "E2|Dupré, Zoé||{}"]);
    for text in [
        &format!("\u{feff}{}", PLAIN.replace('\n', "\r\n")),
        &PLAIN.replace('\n', "\r"),
        &format!("Staff list,,,\nAs of May,,,\n,,,\n{PLAIN},,,\n\n\u{1a}"),
        "sep=;\nID;Name;Office;Teams\n007;Amina Yusuf;Goma;\"Water;Night shift\"\nE2;Dupré, Zoé;;",
        "id;name;office;teams\n007;Amina Yusuf;Goma;\"Water;Night shift\"\nE2;Dupré, Zoé\n",
        "\tTeams \tphone\tname\tid\toffice\n\tWater; Night  shift;water;\t1\t Amina\u{a0}Yusuf\t007\tGoma\n\
         \tTeams\tphone\tname\tid\toffice\n\tAll-Staff\t\"2\n3\"\tDupre\u{301}, Zoe\u{301}\u{200e}\tE2\t\n",
    ] {
        assert_eq!(people(text), people(PLAIN), "{text:?}");
    }
}

#[test]
fn each_bad_row_is_named_by_its_line() {
    for (rows, said) in [
        ("1,Ann,,\n\n\n,Bob,,\n", "line 5: the id is empty"),
        ("1,,Goma,\n", "line 2: the name is empty"),
        ("Total,300,,\n", "line 2: \"300\" is not a name"),
        ("1,#REF!,,\n", "is not a name"),
        ("e1,Ann,,\nE1,Bob,,\n", "line 3: the id \"E1\" is also on line 2"),
        ("1,Doe, Ann,Goma,Water\n", "line 2: it has more cells"),
        ("1,Ann,Goma,\"Water\n2,Bob,,\n", "line 2: a quote"),
        ("1,\"Ann\nDoe\",,\n", "line 2: the name has a line break"),
        ("1,Ann\u{1b}[2J,,\n", "control character"),
        ("1,Zo\u{fffd},,\n", "CSV UTF-8"),
        ("1.23457E+11,Ann,,\n", "rounded"),
        ("../x,Ann,,\n", "cannot name a file"),
        ("sheet.html,Ann,,\n", "cannot name a file"),
        ("1,Ann,,Hope\n2,Hope,,\n", "line 3: \"Hope\" is also the name of a team"),
        ("", "it lists nobody"),
        (&format!("{},Ann,,\n", "e".repeat(65)), "64"),
        (&format!("1,{},,\n", "a".repeat(101)), "100"),
        (&format!("1,Ann,,{}\n", "t".repeat(49)), "48"),
        (
            &format!("1,Ann,,{}\n", String::from_iter((0..101).map(|team| format!("t{team};")))),
            "in 100 teams",
        ),
        (&String::from_iter((0..5001).map(|id| format!("{id},Ann,,t{id}\n"))), "over 5000 teams"),
    ] {
        assert!(problems(rows).contains(said), "{rows:?}: {}", problems(rows));
    }
    assert!(problems(&",x,,\n".repeat(25)).ends_with("and 5 more"));
}

#[test]
fn a_missing_or_doubled_column_is_named() {
    let said = |text| parse(text).unwrap_err().to_string();
    assert!(said("Staff\nid;name;office;team\n1;Ann;;\n").contains("line 2: there is no column \"teams\""));
    assert!(said("id,name,name,office,teams\n").contains("more than one column \"name\""));
    assert!(said("1,Ann,Goma,Water\n").contains("no row has the headings"));
}

#[test]
fn it_takes_as_many_people_as_the_all_staff_list_does() {
    let rows = |count| String::from_iter((0..count).map(|number| format!("{number},Ann,,\n")));
    assert_eq!(people(&format!("id,name,office,teams\n{},,,\n", rows(STAFF_MAX))).len(), STAFF_MAX);
    assert!(problems(&rows(STAFF_MAX + 1)).contains("can have 65535 people"));
}

#[test]
fn placeholders_errors_and_unheaded_columns_make_no_team() {
    let teams = |rest: &str| parse(&format!("id;name;office;teams{rest}")).map(|rows| rows[0].teams.len());
    for nothing in ["-", "—", "N/A", "None"] {
        assert_eq!(teams(&format!("\n1;Ann;;{nothing}")), Ok(0));
    }
    assert_eq!([teams("\n1;Ann;;#ops"), teams(";\n1;Ann;;Water;")], [Ok(1), Ok(1)]);
    for (rest, why) in [
        ("\n1;Ann;;#N/A", "formula's error"),
        ("\n1;Ann;;#REF!", "formula's error"),
        (";\n1;Ann;;Water;on leave", "line 2: \"on leave\" is in a column that has no heading"),
    ] {
        assert!(teams(rest).unwrap_err().to_string().contains(why), "{rest}");
    }
}

#[test]
fn what_programs_write_for_an_empty_cell_makes_no_team() {
    for team in ["0", "0.0", "NA", "nan", "<NA>", "#NV", "\\N"] {
        assert!(problems(&format!("1,Ann,Goma,{team}\n")).contains("line 2: the team"), "{team}");
    }
}

#[test]
fn an_unquoted_comma_is_refused_though_the_surplus_cell_is_empty() {
    for row in ["2,Dupré, Zoé,Bukavu,\n", "2,Dupré,Zoé,Bukavu,\n", "2,Zoé,Goma, Kivu,\n"] {
        assert!(
            problems(&format!("1,Ann,Goma,Bukavu\n{row}")).contains("line 3: it has more cells"),
            "{row}"
        );
    }
    assert_eq!(people("id,name,office,teams,\n1,Ann,Goma,Water,\n2,Bob,Goma,Water,\n").len(), 2);
}

#[test]
fn no_shifted_cell_becomes_a_team() {
    for (text, said) in [
        ("id,name,office,teams\n1,Dupré, Zoé,Bukavu,\n2,Doe, Ann,Goma,\n", "line 2: it has more cells"),
        ("id,name,office,teams,\n1,Ann,Goma,,\n2,Dupré, Zoé,Bukavu,,\n", "line 3: it has more cells"),
        ("id;name;office;teams\n1;Dupré; Zoé;Bukavu;Water\n", "line 2: it has more cells"),
        ("id;name;office;teams\n1;Zoé;Goma; Kivu;\n", "line 2: it has more cells"),
        ("id,name,teams,office\n1,Ann,Goma,Goma\n2,Zoé,Goma\n", "line 3: it has fewer cells"),
        ("id,name,office,teams,role\n1,Bob,Water,Security\n", "line 2: it has fewer cells"),
        ("id,name,teams,office,phone\n1,Bob,Goma,0991\n", "line 2: it has fewer cells"),
        ("id,name,office,teams,role\n1,Doe, Cy,,Water,\n", "line 2: it has more cells"),
        ("id, name, office, teams\n1, \"Bob\", \"Goma\", \"\"\n", "line 2: a space comes before a quote"),
    ] {
        assert!(parse(text).unwrap_err().to_string().contains(said), "{text}");
    }
}

#[test]
fn a_programs_mark_for_no_value_makes_no_team() {
    for mark in [
        "FALSE",
        "FAUX",
        "(blank)",
        "(vide)",
        "[]",
        "{}",
        "''",
        "undefined",
        "Err:502",
        "0.00",
        "###",
        "#YOK",
        "#HIÁNYZIK",
        "character(0)",
        "System.Object[]",
        "N.A.",
    ] {
        let refusal = parse(&format!("id,name,office,teams\n1,Bob,Goma,{mark}\n")).unwrap_err().to_string();
        assert!(refusal.contains("line 2") && refusal.contains("may mean none"), "{refusal}");
    }
    for team in ["Water (north)", "(A) and (B)", "#1", "10"] {
        assert!(
            parse(&format!("id,name,office,teams\n1,Bob,Goma,{team}\n")).unwrap()[0].teams.contains(team)
        );
    }
}

#[test]
fn a_list_of_teams_is_not_taken_for_one() {
    assert!(
        problems("1,Ann,,Water\n2,Bob,,\"Water, Logistics\"\n")
            .contains("line 3: \"Water, Logistics\" may be")
    );
    let teams = |cell| parse(&format!("id,name,office,teams\n1,Ann,,\"{cell}\"")).unwrap()[0].teams.len();
    assert_eq!(
        ["Water؛Logistics", "Water；Logistics", "Water, sanitation and hygiene"].map(teams),
        [2, 2, 1]
    );
}
