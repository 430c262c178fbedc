//! The spreadsheet of staff, as people really save it. It is read whole or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use csv::{ReaderBuilder, StringRecord};
use serde::{Deserialize, Serialize};
use swarmpost_envelope::unicode::Form;

use crate::{ALL_STAFF, STAFF_MAX, TEAMS_EACH_MAX, TEAMS_MAX};

const COLUMNS: [&str; 4] = ["id", "name", "office", "teams"];
const SEPARATORS: [u8; 4] = *b",;\t|";
/// As Latin, Arabic and East Asian keyboards type them.
const SEMICOLONS: [char; 3] = [';', '؛', '；'];
const COMMAS: [char; 3] = [',', '،', '，'];
/// Titles and notes may stand above the headings.
const TITLE_ROWS_MAX: usize = 50;
const ID_CHARACTERS_MAX: usize = 64;
const NAME_CHARACTERS_MAX: usize = 100;
/// That of any group's name.
const TEAM_CHARACTERS_MAX: usize = 48;
/// What programs write for an empty cell, folded. Some could be a team's name, so none is guessed at.
const MISSING_VALUES: &str =
    "na n.a. nan nat nil \\n undefined blank empty missing false faux falso falsch onwaar ложь خطأ";
const PROBLEMS_SHOWN: usize = 20;
/// Read after the file. If it does not come back as a row, a quote was left open and has swallowed the rest.
const END: &str = "\0";

/// One person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Where it starts in the file, from 1.
    pub line: u64,
    /// Unique whatever its letter case, and safe as a file's name.
    pub id: String,
    /// Others may have the same.
    pub name: String,
    /// It may be empty.
    pub office: String,
    /// Each is spelt as where it first comes in the file.
    pub teams: BTreeSet<String>,
}

/// Why a file cannot be used: what is wrong, on which line if on one.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Problems(pub Vec<(Option<u64>, String)>);

impl fmt::Display for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the file cannot be used, and nothing has changed")?;
        for (line, problem) in self.0.iter().take(PROBLEMS_SHOWN) {
            match line {
                Some(line) => write!(f, "\n  line {line}: {problem}")?,
                None => write!(f, "\n  {problem}")?,
            }
        }
        match self.0.len().saturating_sub(PROBLEMS_SHOWN) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}

impl Problems {
    fn one(line: Option<u64>, problem: impl Into<String>) -> Self {
        Self(vec![(line, problem.into())])
    }
}

/// What is the same for two spellings of one ID or team.
pub fn fold(text: &str) -> String {
    Form::Nfkc.of(&tidy(text)).to_lowercase()
}

/// Reads the rows under the headings `id`, `name`, `office` and `teams`, which may come in any order and among others.
pub fn parse(text: &str) -> Result<Vec<Row>, Problems> {
    let text = format!("{}\n{END}", text.replace("\r\n", "\n").replace('\r', "\n"));
    let (layout, records) = find_headings(&text)?;
    let (mut rows, mut problems, mut ids, mut teams) =
        (Vec::new(), Vec::new(), BTreeMap::new(), BTreeMap::new());
    let mut records = records.peekable();
    while let Some((line, record)) = records.next() {
        if records.peek().is_none() {
            let is_open = record.get(0) != Some(END);
            problems.extend(is_open.then(|| (Some(line), "a quote (\") is opened and never closed".into())));
        } else if rows.len() == STAFF_MAX && !is_blank(&record) {
            return Err(Problems::one(Some(line), format!("an organisation can have {STAFF_MAX} people")));
        } else if !is_blank(&record) && !layout.is_headings(&record) {
            match layout.row(line, &record, &mut teams) {
                Ok(row) if let Some(first) = ids.get(&fold(&row.id)) => {
                    problems.push((Some(line), format!("the id \"{}\" is also on line {first}", row.id)));
                }
                Ok(row) => {
                    ids.insert(fold(&row.id), line);
                    rows.push(row);
                }
                Err(problem) => problems.push((Some(line), problem)),
            }
        }
    }
    // A team's name may have a comma, but then hardly another team's name beside it.
    for row in &rows {
        let is_list = |team: &&String| {
            team.contains(COMMAS) && team.split(COMMAS).any(|part| teams.contains_key(&fold(part)))
        };
        let advice =
            |team| format!("\"{team}\" may be several teams. Separate them by \";\", or rename the team");
        problems.extend(row.teams.iter().find(is_list).map(|team| (Some(row.line), advice(team))));
    }
    // Mail for a typed name must not go to a team, nor the other way round.
    for row in &rows {
        let clash = [&row.id, &row.name].into_iter().find(|text| teams.contains_key(&fold(text)));
        problems.extend(clash.map(|text| (Some(row.line), format!("\"{text}\" is also the name of a team"))));
    }
    problems.extend((teams.len() > TEAMS_MAX).then(|| (None, format!("it has over {TEAMS_MAX} teams"))));
    problems.extend((rows.is_empty() && problems.is_empty()).then(|| (None, "it lists nobody".into())));
    if problems.is_empty() { Ok(rows) } else { Err(Problems(problems)) }
}

/// Where [`COLUMNS`] are.
struct Layout {
    places: [usize; 4],
    /// Up to the last heading.
    width: usize,
    /// With any columns past that.
    cells: usize,
    separator: u8,
}

fn records(text: &str, separator: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    let mut reader = ReaderBuilder::new();
    let reader = reader.has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes());
    // Text in memory, cut at ASCII bytes, cannot fail to read.
    reader.into_records().flatten().map(|record| {
        // A position is where the reader began, which is before any empty lines.
        let (line, byte) = record.position().map_or((1, 0), |at| (at.line(), at.byte() as usize));
        (line + text.as_bytes()[byte..].iter().take_while(|&&byte| byte == b'\n').count() as u64, record)
    })
}

fn find_headings(text: &str) -> Result<(Layout, impl Iterator<Item = (u64, StringRecord)>), Problems> {
    let mut nearest = (1, Problems::one(None, "no row has the headings id, name, office and teams"));
    for separator in SEPARATORS {
        let mut records = records(text, separator);
        for _ in 0..TITLE_ROWS_MAX {
            let Some((line, record)) = records.next() else { break };
            let cells = Vec::from_iter(record.iter().map(fold));
            let places =
                COLUMNS.map(|column| Vec::from_iter((0..cells.len()).filter(|&at| cells[at] == column)));
            let found = places.iter().filter(|places| !places.is_empty()).count();
            match COLUMNS.iter().zip(&places).find(|(_, places)| places.len() != 1) {
                None => {
                    let width = cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1);
                    return Ok((
                        Layout {
                            places: places.map(|places| places[0]),
                            width,
                            cells: cells.len(),
                            separator,
                        },
                        records,
                    ));
                }
                Some((column, places)) if found > nearest.0 => {
                    let count = if places.is_empty() { "no" } else { "more than one" };
                    nearest =
                        (found, Problems::one(Some(line), format!("there is {count} column \"{column}\"")));
                }
                Some(_) => {}
            }
        }
    }
    Err(nearest.1)
}

impl Layout {
    /// They come again on each printed page, and where files have been joined.
    fn is_headings(&self, record: &StringRecord) -> bool {
        self.places
            .iter()
            .zip(COLUMNS)
            .all(|(&at, column)| record.get(at).is_some_and(|cell| fold(cell) == column))
    }

    /// Fails if another cell may have shifted into the column of teams, or the teams out of it.
    fn check_length(&self, record: &StringRecord, has_teams: bool) -> Result<(), String> {
        let [.., teams] = self.places;
        if !has_teams && record.iter().skip(teams + 1).all(|cell| tidy(cell).is_empty()) {
            Ok(())
        } else if record.len() > self.cells {
            Err(self.too_many_cells())
        } else if record.len() < self.width {
            Err("it has fewer cells than there are headings. Add the empty ones".into())
        } else {
            Ok(())
        }
    }

    fn too_many_cells(&self) -> String {
        format!(
            "it has more cells than there are headings. Put quotes around any that holds a \"{}\", or remove one that ends the row",
            char::from(self.separator).escape_default()
        )
    }

    /// `spellings` has each team so far.
    fn row(
        &self,
        line: u64,
        record: &StringRecord,
        spellings: &mut BTreeMap<String, String>,
    ) -> Result<Row, String> {
        let [id, name, office, teams] = self.places.map(|at| record.get(at).unwrap_or_default());
        let rest = Vec::from_iter(record.iter().skip(self.width).filter(|cell| !tidy(cell).is_empty()));
        if self.cells > self.width && !rest.is_empty() {
            return Err(format!("\"{}\" is in a column that has no heading. Give it one", tidy(rest[0])));
        } else if !rest.is_empty() {
            return Err(self.too_many_cells());
        }
        // The reader takes a quote for one only at the very start of a cell.
        let is_quoted_late = |cell: &&str| !cell.starts_with('"') && tidy(cell).starts_with('"');
        if [id, name, office, teams].iter().any(is_quoted_late) {
            return Err("a space comes before a quote (\"). Remove it".into());
        }
        let (id, name) = (cell("id", id, ID_CHARACTERS_MAX)?, cell("name", name, NAME_CHARACTERS_MAX)?);
        check_id(&id)?;
        if !name.contains(char::is_alphabetic) || name.starts_with('#') {
            return Err(if name.is_empty() {
                "the name is empty".into()
            } else {
                format!("\"{name}\" is not a name")
            });
        }
        if [&id, &name].into_iter().any(|text| fold(text) == ALL_STAFF) {
            return Err(format!("\"{ALL_STAFF}\" is the list of everybody"));
        }
        let office = cell("office", office, NAME_CHARACTERS_MAX)?;
        let mut row = Row { line, id, name, office, teams: BTreeSet::new() };
        for team in teams.split(SEMICOLONS) {
            let team = cell("team", team, TEAM_CHARACTERS_MAX)?;
            if team.starts_with('#') && (team.ends_with(['!', '?']) || team.contains('/')) {
                return Err(format!("the team \"{team}\" is a formula's error"));
            }
            if may_be_nothing(&team) {
                return Err(format!("the team \"{team}\" may mean none. Empty the cell, or rename the team"));
            }
            if !is_nothing(&team) && fold(&team) != ALL_STAFF {
                row.teams.insert(spellings.entry(fold(&team)).or_insert(team).clone());
            }
        }
        self.check_length(record, !row.teams.is_empty())?;
        if row.teams.len() > TEAMS_EACH_MAX {
            Err(format!("a person can be in {TEAMS_EACH_MAX} teams"))
        } else {
            Ok(row)
        }
    }
}

fn cell(what: &str, text: &str, characters_max: usize) -> Result<String, String> {
    let tidied = tidy(text);
    if text.trim().contains(|c: char| c.is_control() && c != '\t') {
        Err(format!("the {what} has a line break or a control character in it"))
    } else if tidied.contains('\u{fffd}') {
        Err(format!("the {what} \"{tidied}\" has lost a letter. Save the file as \"CSV UTF-8\""))
    } else if tidied.chars().count() > characters_max {
        Err(format!("the {what} has over {characters_max} characters"))
    } else {
        Ok(tidied)
    }
}

/// An ID names the file of its invite, on any system.
fn check_id(id: &str) -> Result<(), String> {
    let (folded, is_reserved) = (fold(id), |c: char| r#"/\:*?"<>|"#.contains(c));
    let is_rounded =
        folded.split_once("e+").is_some_and(|(digits, _)| digits.replace(',', ".").parse::<f64>().is_ok());
    if id.is_empty() {
        Err("the id is empty".into())
    } else if is_rounded {
        Err(format!("the spreadsheet has rounded the id to \"{id}\". Format that column as text"))
    } else if id.contains(is_reserved)
        || id.starts_with(['.', '#'])
        || id.ends_with('.')
        || folded.ends_with(".html")
    {
        Err(format!("the id \"{id}\" cannot name a file. Use letters, digits, \"-\" and \"_\""))
    } else {
        Ok(())
    }
}

/// What people write for no team. Taken as one, it would put all who have none in a group.
fn is_nothing(team: &str) -> bool {
    team.chars().all(|c| "-‐–—−_.?/ ".contains(c)) || ["n/a", "none", "null"].contains(&fold(team).as_str())
}

/// Programs also write a zero, an error, a word in brackets or bare punctuation, in any language.
fn may_be_nothing(team: &str) -> bool {
    let folded = fold(team);
    let is_enclosed = ["()", "[]", "{}", "<>", "''", "\"\""].iter().any(|pair| {
        let (open, close) = pair.split_at(1);
        folded
            .strip_prefix(open)
            .and_then(|rest| rest.strip_suffix(close))
            .is_some_and(|it| !it.contains(close))
    });
    is_enclosed
        || MISSING_VALUES.split(' ').any(|word| word == folded)
        || folded.replace(',', ".").parse::<f64>() == Ok(0.0)
        || folded.starts_with("err:")
        || folded.starts_with('=')
        || ["[]", "(0)"].iter().any(|end| folded.ends_with(end))
        || team.starts_with('#') && !team.contains(|c: char| c.is_lowercase() || c.is_numeric())
}

fn is_blank(record: &StringRecord) -> bool {
    record.iter().all(|cell| cell.chars().all(|c| c.is_whitespace() || c == '\u{1a}' || is_stray(c)))
}

/// With single plain spaces, and without the marks that pasting adds.
fn tidy(text: &str) -> String {
    let visible = Form::Nfc.of(&text.replace(is_stray, ""));
    visible.split_whitespace().collect::<Vec<_>>().join(" ")
}

fn is_stray(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(c, '\u{2060}'..='\u{206f}' | '\u{feff}')
}
