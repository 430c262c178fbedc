//! `fleet backup`: what cannot be made again, in one folder that is checked against the running network.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use serde_json::json;
use swarmpost_base::PublicKey;
use swarmpost_facts::Facts;
use swarmpost_local::Operator;
use swarmpost_map::{NodeRole, Roster};
use swarmpost_node::Config;
use swarmpost_node::files::{self, NETWORK_FILE};
use walkdir::WalkDir;
use zeroize::Zeroizing;

use super::survey::{self, Survey};
use super::{Fleet, inventory::Host};
use crate::exit::Exit;
use crate::operator::session::Session;
use crate::operator::{deposits, fact_file, health, words};

/// What is kept of the operator's folder. With the notes of what it has seen, the copy too can tell a restore.
const KEPT: [&str; 11] = [
    KEY_FILE,
    "operator.key.new",
    REPLACED_KEYS_FOLDER,
    "network.toml",
    "facts",
    "deposits",
    "map-seen",
    "version-seen",
    "commits-seen",
    "entries-seen",
    "restore-seen",
];
const KEY_FILE: &str = "operator.key";
const REPLACED_KEYS_FOLDER: &str = "replaced-keys";
const INVENTORY_FILE: &str = "fleet.toml";
const KEYS_FOLDER: &str = "directory";

pub async fn run(fleet: &Fleet, target: &Path, only_check: bool) -> anyhow::Result<()> {
    if only_check != target.exists() {
        let (target, why) = (
            target.display(),
            if only_check { "does not exist" } else { "exists already, and a backup replaces nothing" },
        );
        return Err(Exit::BadInput.because(format!("{target} {why}")));
    }
    let mut session = fleet.folder.open_unmerged(fleet.output).await?;
    session.merge(Exit::Unreachable).await?;
    // A look at the status brings the notes of what the folder has seen up to date.
    let status = session.glance().await?;
    let findings = health::findings(&mut session, &status).await?;
    // The copy is compared with the folder, so the folder must first have all that the directory has.
    let mut merge = deposits::Merge::after(&findings);
    merge.run(&mut session).await.context("the sign-outs could not be compared with the network's")?;
    if let Some(error) = merge.unkept {
        return Err(error.context("the sign-outs cannot be saved in the operator's folder"));
    }
    let roster = session.network().await?.roster;
    if !only_check {
        let target = std::path::absolute(target)?;
        let parent = target.parent().context("a backup needs a folder of its own")?;
        // It gets its name only when it is whole.
        let draft = tempfile::Builder::new()
            .prefix(".backup")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(parent);
        let draft = draft.with_context(|| format!("cannot write in {}", parent.display()))?;
        copy_folder(fleet, draft.path())?;
        collect_keys(fleet, &roster, draft.path()).await?;
        for entry in WalkDir::new(draft.path()).contents_first(true) {
            File::open(entry?.path())?.sync_all()?;
        }
        files::replace(draft.path(), &target)?;
    }
    let lacks = lacks(&session, &roster, target);
    if !lacks.is_empty() {
        return Err(Exit::Unhealthy.because(format!(
            "the backup in {} lacks {}",
            target.display(),
            lacks.join("; ")
        )));
    }
    if fs::metadata(target.join(KEY_FILE))?.permissions().mode() & 0o077 != 0 {
        fleet.output.note("The backup's disk does not keep its keys from other users. Run `chmod 600` on each key that you copy back.");
    }
    let (keys, facts) = (roster.with_role(NodeRole::Directory).count(), session.facts.iter().count());
    let text = format!(
        "{} is whole: the operator's key, {}, the sign-outs and {}. Keep it secret, and away from the hosts.",
        target.display(),
        words::count(facts, "fact"),
        words::count(keys, "directory key"),
    );
    let fields = json!({ "folder": target.to_string_lossy(), "facts": facts, "directory_keys": keys });
    fleet.output.result("backup", &fields, text)
}

fn copy_folder(fleet: &Fleet, draft: &Path) -> anyhow::Result<()> {
    let folder = &fleet.folder.dir;
    let _lock = files::lock_folder(folder)?;
    let kept = KEPT.iter().map(|name| folder.join(name)).filter(|path| path.exists());
    for entry in kept.flat_map(|path| WalkDir::new(path).follow_links(true)) {
        let from = entry?.into_path();
        let to = draft.join(from.strip_prefix(folder)?);
        let copied = if from.is_dir() { fs::create_dir(to) } else { fs::copy(&from, to).map(drop) };
        copied.with_context(|| format!("cannot copy {}", from.display()))?;
    }
    fs::copy(&fleet.inventory.path, draft.join(INVENTORY_FILE)).context("cannot copy the inventory").map(drop)
}

/// These are the only keys that ever leave a host. Any other node can be replaced.
async fn collect_keys(fleet: &Fleet, roster: &Roster, draft: &Path) -> anyhow::Result<()> {
    let on = |host: &Host| {
        let directory = roster.with_role(NodeRole::Directory).map(|(_, record)| record);
        let here = directory
            .filter(|record| swarmpost_map::Host::same_name(&roster.hosts[&record.host].name, &host.name));
        Vec::from_iter(here.map(|record| record.contact.key))
    };
    let collect = async |host: &Host| {
        let nodes = Survey::of(host, fleet.ssh).await?.nodes;
        for node in nodes.iter().filter(|node| node.key().is_some_and(|key| on(host).contains(&key))) {
            let lines = Zeroizing::new(fleet.ssh.call(host, &["key", &node.name], &[]).await?);
            let key =
                lines.first().and_then(|line| survey::text(line.strip_prefix("key,")?)).map(Zeroizing::new);
            let key = key.and_then(|text| files::parse_key(&text));
            let key = key.with_context(|| format!("the node.key of {} is missing or damaged", node.name))?;
            // The ending keeps a host's name from being `..`.
            let folder = draft.join(KEYS_FOLDER).join(format!("{}.{}", host.name, node.name));
            files::write_key(&folder.join("node.key"), &key)?;
            files::write_text(&folder.join("node.toml"), &node.config.to_toml())?;
        }
        Ok(())
    };
    fleet.ssh.each(fleet.hosts().filter(|host| !on(host).is_empty()), collect).await.map(drop)
}

/// Reads the backup as a restore would, and says what the running network has and it has not.
fn lacks(session: &Session, roster: &Roster, backup: &Path) -> Vec<String> {
    let mut lacks = Vec::new();
    lacks.extend(check_keys(session, backup).err().map(|error| format!("the operator's keys ({error:#})")));
    let mut facts = Facts::default();
    let read = fact_file::read_into(&mut facts, backup, &session.operator.genesis.salt);
    lacks.extend(read.err().map(|error| format!("the facts ({error:#})")));
    let missing = session.facts.missing_from(&facts).len();
    lacks.extend((missing > 0).then(|| words::count(missing, "fact")));
    match deposits::are_in(session, backup) {
        Ok(true) => {}
        Ok(false) => lacks.push("some sign-outs".to_owned()),
        Err(error) => lacks.push(format!("some sign-outs ({error:#})")),
    }
    let folders = backup.join(KEYS_FOLDER).read_dir().into_iter().flatten().flatten();
    let folders = BTreeMap::from_iter(
        folders.filter_map(|folder| Some((key_at(&folder.path().join("node.key")).ok()?, folder.path()))),
    );
    for (node, record) in roster.with_role(NodeRole::Directory) {
        let whose = format!("the directory node {node} on {}", roster.hosts[&record.host].name);
        match folders.get(&record.contact.key).map(|folder| check_settings(folder)) {
            None => lacks.push(format!("the key of {whose}")),
            Some(Err(error)) => lacks.push(format!("the node.toml of {whose} ({error:#})")),
            Some(Ok(())) => {}
        }
    }
    lacks
}

/// Whether the backup has the network file, and each of the operator's keys.
fn check_keys(session: &Session, backup: &Path) -> anyhow::Result<()> {
    let genesis = files::read_network(&backup.join(NETWORK_FILE))?;
    ensure!(genesis.salt == session.operator.genesis.salt, "it is of another network");
    let present = key_at(&backup.join(KEY_FILE))?;
    ensure!(present == Operator::read_key(&session.folder)?.public(), "the key has been replaced since");
    let earlier = backup.join(REPLACED_KEYS_FOLDER).read_dir().into_iter().flatten().flatten();
    let earlier = Vec::from_iter(earlier.filter_map(|file| key_at(&file.path()).ok()));
    let wanted = Operator::replaced_keys(&session.folder)?;
    ensure!(wanted.iter().all(|key| earlier.contains(&key.public())), "an earlier one is missing or damaged");
    Ok(())
}

fn check_settings(folder: &Path) -> anyhow::Result<()> {
    let config = Config::parse(&files::read_text(&folder.join("node.toml"))?)?;
    ensure!(config.role == NodeRole::Directory, "it is for another role");
    Ok(())
}

/// Whatever the file's mode is, since FAT and exFAT keep none.
fn key_at(path: &Path) -> anyhow::Result<PublicKey> {
    let key = files::parse_key(&Zeroizing::new(files::read_text(path)?));
    Ok(key.with_context(|| format!("{} does not hold a secret key", path.display()))?.public())
}
