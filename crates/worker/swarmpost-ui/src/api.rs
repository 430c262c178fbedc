//! What the page asks for, and does. `page/api.js` is the other end.

use std::{path::PathBuf, sync::Arc, time::Duration};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Multipart, Path, Query, State, multipart::MultipartError};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use qrcode::{QrCode, render::svg};
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_client::requests::{self as ask, GroupChange, Shown, Unread, Who};
use swarmpost_client::social::{Conversation, GroupEvent, Owed, Preparation, Progress, Unqueued, parse_key};
use swarmpost_client::{Address, Downloads, Error, Handle, Home, Message, PHOTO_FILE_BYTES_MAX, Row};
use tokio::sync::{Semaphore, watch};

/// How long a request for the state waits for a change.
const CHANGE_WAIT: Duration = Duration::from_secs(25);
/// How many requests may wait so. A browser opens six connections for all its tabs, and sending needs some.
const WAITING_REQUESTS_MAX: usize = 3;
/// What the page shows, and one more at each end.
const HISTORY_MESSAGES_MAX: u32 = 202;
/// A longer text would freeze the page.
const TEXT_BYTES_MAX: usize = 64 * 1024;
/// Room for a form's boundaries and headers.
const FORM_OVERHEAD_BYTES: usize = 64 * 1024;
/// What may be shown in the page. Nothing that can hold a script is here, SVG least of all.
const PHOTO_TYPES: [&str; 4] = ["image/jpeg", "image/png", "image/gif", "image/webp"];
const CROWDED: &str =
    "Strangers’ messages wait in the network until you make room on the disk, or read their earlier ones";
const UNKNOWN_TYPE: &str = "application/octet-stream";

struct App {
    client: Handle,
    /// The home's folder.
    folder: PathBuf,
    waiting_room: Semaphore,
    /// Counts the client's changes, so that a page can say which it has seen.
    change: watch::Receiver<u64>,
}

type Shared = State<Arc<App>>;

/// The routes, and the task that must run beside them.
pub(crate) fn routes(client: Handle, folder: PathBuf) -> (Router, impl Future<Output = ()>) {
    let ((counter, change), mut changes) = (watch::channel(0), client.changes());
    let counting = async move {
        while changes.changed().await.is_ok() {
            counter.send_modify(|count| *count += 1);
        }
    };
    let router = Router::new()
        .route("/address.svg", get(address_code))
        .route("/api/state", get(state))
        .route("/api/conversations/{key}", get(history).post(send))
        .route("/api/conversations/{key}/events", get(group_events))
        .route("/api/conversations/{key}/unread", get(unread))
        .route("/api/unqueued/{id}/text", get(unqueued_text))
        .route("/api/unqueued/{id}/file", get(unqueued_file))
        .route("/api/owed", get(owed))
        .route("/api/contact-name", get(contact_name))
        .route("/api/actions", post(act))
        .route("/api/messages/{row}", axum::routing::delete(delete))
        .route("/api/files/{row}", get(file))
        .route("/api/files/{row}/preview", get(preview))
        .layer(DefaultBodyLimit::max(PHOTO_FILE_BYTES_MAX + FORM_OVERHEAD_BYTES))
        .with_state(Arc::new(App {
            client,
            folder,
            waiting_room: Semaphore::new(WAITING_REQUESTS_MAX),
            change,
        }));
    (router, counting)
}

#[derive(Deserialize)]
struct Seen {
    after: Option<u64>,
}

#[derive(Serialize)]
struct PageState {
    change: u64,
    address: String,
    online: bool,
    /// What keeps mail from moving, besides the link.
    obstacle: Option<String>,
    progress: Progress,
    conversations: Vec<Conversation>,
    unqueued: Vec<Keyed>,
}

#[derive(Serialize)]
struct Keyed {
    key: String,
    /// For a person who is not on the list of conversations.
    address: String,
    #[serde(flatten)]
    message: Unqueued,
}

/// Answers with nothing if nothing has changed, and the request may not wait.
async fn state(State(app): Shared, Query(seen): Query<Seen>) -> Result<Json<Option<PageState>>, Failure> {
    let (mut change, is_news) = (app.change.clone(), |change: &u64| Some(*change) != seen.after);
    if let Ok(_place) = app.waiting_room.try_acquire() {
        // With no change in time the answer is the same state again, which shows the page that the server is alive.
        let _ = tokio::time::timeout(CHANGE_WAIT, change.wait_for(is_news)).await;
    } else if !is_news(&change.borrow()) {
        return Ok(Json(None));
    }
    let (change, online) = (*change.borrow(), app.client.link().is_some());
    let obstacle = app.client.check_health().err().map(|error| match error {
        Error::BadPass => format!("Mail has stopped: {error}, and give it to “swarmpost rejoin”"),
        error => format!("Mail has stopped: {error}"),
    });
    let keyed = |message: Unqueued| {
        let address = app.client.call(ask::GetPerson { key: Address(message.conversation) })?.address;
        Ok::<_, Error>(Keyed {
            key: data_encoding::HEXLOWER.encode(&message.conversation.0),
            address,
            message,
        })
    };
    // First, so that one which is queued meanwhile is shown twice for a moment, and not left out.
    let unqueued = app.client.call(ask::ListUnqueued {})?.into_iter().map(keyed).collect::<Result<_, _>>()?;
    let status = app.client.call(ask::GetStatus {})?;
    Ok(Json(Some(PageState {
        change,
        address: app.client.call(ask::OwnAddress {})?,
        online,
        obstacle: obstacle.or((status.crowded_out > 0).then(|| CROWDED.to_owned())),
        progress: status.progress,
        conversations: app.client.call(ask::Conversations { all: false })?,
        unqueued,
    })))
}

/// A stretch of a conversation: `limit` messages before a row, and so many `from` it on. Without a row, the last ones.
#[derive(Deserialize)]
struct View {
    at: Option<Row>,
    limit: u32,
    #[serde(default)]
    from: u32,
}

async fn history(
    State(app): Shared,
    Path(key): Path<String>,
    Query(view): Query<View>,
) -> Result<Json<Vec<Shown>>, Failure> {
    let (conversation, before) = (parse_key(&key)?, view.limit.min(HISTORY_MESSAGES_MAX));
    let from = view.from.min(HISTORY_MESSAGES_MAX - before);
    let mut thread = app.client.call(ask::Thread {
        conversation,
        at: view.at,
        before,
        from,
        text_bytes: TEXT_BYTES_MAX,
    })?;
    for shown in thread.iter_mut().filter(|shown| shown.cut) {
        shown.line.text += "…\n(Cut short. “swarmpost history” shows it all.)";
    }
    Ok(Json(thread))
}

async fn group_events(State(app): Shared, Path(key): Path<String>) -> Result<Json<Vec<GroupEvent>>, Failure> {
    Ok(Json(app.client.call(ask::GroupLog { key: parse_key(&key)?, limit: HISTORY_MESSAGES_MAX })?))
}

async fn owed(State(app): Shared) -> Result<Json<Vec<Owed>>, Failure> {
    blocking(move || Ok(app.client.call(ask::ListOwed { group: None })?)).await.map(Json)
}

async fn unread(State(app): Shared, Path(key): Path<String>) -> Result<Json<Unread>, Failure> {
    Ok(Json(app.client.call(ask::GetUnread { conversation: parse_key(&key)?, limit: HISTORY_MESSAGES_MAX })?))
}

#[derive(Deserialize)]
struct Person {
    address: String,
}

async fn contact_name(
    State(app): Shared,
    Query(person): Query<Person>,
) -> Result<Json<Option<String>>, Failure> {
    Ok(Json(app.client.call(ask::FindPerson { person: person.address })?.name))
}

/// Once this has answered, the message depends neither on the page nor on this process.
async fn send(State(app): Shared, Path(key): Path<String>, mut form: Multipart) -> Result<Json<()>, Failure> {
    let (mut message, mut preparation, mut replaces) = (Message::default(), Preparation::Original, None);
    while let Some(field) = form.next_field().await? {
        match field.name() {
            Some("file") => {
                message.file_name.get_or_insert_with(|| "file".to_owned());
                message.data = field.bytes().await?;
            }
            Some("file_name") => message.file_name = Some(field.text().await?),
            Some("photo") => preparation = Preparation::Photo,
            Some("urgent") => message.urgent = true,
            Some("replaces") => replaces = field.text().await?.parse().ok(),
            _ => message.text = field.text().await?,
        }
    }
    let accept = ask::Accept { to: Who::Key(parse_key(&key)?), message, how: preparation, replaces };
    blocking(move || Ok(app.client.call(accept)?)).await.map(Json)
}

async fn unqueued_text(State(app): Shared, Path(id): Path<u64>) -> Result<Json<String>, Failure> {
    blocking(move || Ok(app.client.call(ask::GetUnqueued { id })?.text)).await.map(Json)
}

async fn unqueued_file(State(app): Shared, Path(id): Path<u64>) -> Result<Response, Failure> {
    let data = blocking(move || Ok(app.client.call(ask::GetUnqueued { id })?.data)).await?;
    // By its type the page decides again whether to prepare it. HEIF, AVIF and the videos are one family to it.
    let is_of_boxes = data.get(4..8) == Some(b"ftyp") || infer::video::is_mov(&data);
    Ok(attachment(data, if is_of_boxes { "video/mp4" } else { UNKNOWN_TYPE }))
}

/// Answers with the files that may still hold what was deleted.
async fn delete(State(app): Shared, Path(row): Path<Row>) -> Result<Json<Vec<String>>, Failure> {
    blocking(move || {
        let mut staying = Downloads::of(&app.folder).remove_copies(&app.client, Some(&[row]))?;
        app.client.call(ask::DeleteEvenUnsent { row })?;
        staying.extend(Home::set_aside(&app.folder));
        Ok(Json(staying.iter().map(|path| path.display().to_string()).collect()))
    })
    .await
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum Action {
    AddContact {
        name: String,
        address: String,
    },
    Block {
        address: String,
        blocked: bool,
    },
    CreateGroup {
        name: String,
        #[serde(default)]
        announce: bool,
    },
    RenameGroup {
        key: String,
        name: String,
    },
    SetAdmin {
        key: String,
        member: String,
        admin: bool,
    },
    JoinGroup {
        key: String,
    },
    VouchForGroup {
        key: String,
    },
    MovePosts {
        key: String,
        to: String,
    },
    AddMember {
        key: String,
        member: String,
    },
    RemoveMember {
        key: String,
        member: String,
    },
    LeaveGroup {
        key: String,
    },
    CloseGroup {
        key: String,
    },
    ConfirmChanges {
        key: String,
    },
    CancelChanges {
        key: String,
    },
    MarkRead {
        key: String,
        row: Row,
    },
    MarkSeen {
        rows: Vec<Row>,
    },
    SendWithLocation {
        id: u64,
    },
    Discard {
        id: u64,
    },
    Cancel {
        row: Row,
    },
    Download {
        row: Row,
    },
    LowData {
        on: bool,
    },
}

/// Answers with the conversation that the action made, if any.
async fn act(State(app): Shared, Json(action): Json<Action>) -> Result<Json<Option<String>>, Failure> {
    let made = blocking(move || Ok(perform(&app.client, action)?)).await?;
    Ok(Json(made.map(|key| data_encoding::HEXLOWER.encode(&key.0))))
}

fn perform(client: &Handle, action: Action) -> Result<Option<PublicKey>, Error> {
    let change = |key: String, change: GroupChange| {
        if client.call(ask::EndsOwnPosting { change: change.clone() })? {
            client.queue_unqueued()?;
        }
        client.call(ask::ChangeGroup { group: Who::Key(parse_key(&key)?), change }).map(drop)
    };
    match action {
        Action::AddContact { name, address } => {
            return Ok(Some(client.call(ask::AddContact { name, person: address })?.0));
        }
        Action::CreateGroup { name, announce } => {
            return Ok(Some(client.call(ask::CreateGroup { name, people: Vec::new(), announce })?.key));
        }
        Action::RenameGroup { key, name } => change(key, GroupChange::Rename(name)),
        Action::SetAdmin { key, member, admin: true } => change(key, GroupChange::Promote(vec![member])),
        Action::SetAdmin { key, member, admin: false } => change(key, GroupChange::Demote(vec![member])),
        Action::JoinGroup { key } => change(key, GroupChange::Join),
        Action::VouchForGroup { key } => change(key, GroupChange::Vouch),
        Action::AddMember { key, member } => change(key, GroupChange::Add(vec![member])),
        Action::RemoveMember { key, member } => change(key, GroupChange::Remove(vec![member])),
        Action::LeaveGroup { key } => change(key, GroupChange::Leave),
        Action::CloseGroup { key } => change(key, GroupChange::Close),
        Action::ConfirmChanges { key } => change(key, GroupChange::Confirm),
        Action::CancelChanges { key } => change(key, GroupChange::Cancel),
        Action::MovePosts { key, to } => {
            client.queue_unqueued()?;
            client
                .call(ask::MovePosts { from: Who::Key(parse_key(&key)?), to: Who::Key(parse_key(&to)?) })
                .map(drop)
        }
        Action::Block { address, blocked } => {
            client.call(ask::SetBlocked { person: address, blocked }).map(drop)
        }
        Action::MarkRead { key, row } => client.call(ask::MarkRead { conversation: parse_key(&key)?, row }),
        Action::MarkSeen { rows } => client.call(ask::MarkSeen { rows }),
        Action::SendWithLocation { id } => client.call(ask::KeepLocation { id }),
        Action::Discard { id } => client.call(ask::Discard { id }),
        Action::Cancel { row } => client.call(ask::Cancel { row }).map(drop),
        Action::Download { row } => client.call(ask::RequestFile { row }),
        Action::LowData { on } => client.call(ask::SetLowData { on }),
    }
    .map(|()| None)
}

async fn file(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    Ok(attachment(blocking(move || Ok(app.client.content(row)?)).await?.data, UNKNOWN_TYPE))
}

/// A file's type is judged by its bytes, and opening its link always saves it, so it can never become a page here.
fn attachment(data: Bytes, otherwise: &'static str) -> Response {
    let photo = infer::get(&data).map(|kind| kind.mime_type()).filter(|kind| PHOTO_TYPES.contains(kind));
    let kind = photo.unwrap_or(otherwise);
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, "attachment")], data).into_response()
}

async fn preview(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    let preview = app.client.call(ask::GetEntry { row })?.preview.ok_or(Error::NoMessage)?;
    Ok(([(header::CONTENT_TYPE, "image/jpeg"), (header::CONTENT_DISPOSITION, "attachment")], preview)
        .into_response())
}

/// Packing and unpacking can take seconds, which the link's threads cannot spare.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| Failure(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}

async fn address_code(State(app): Shared) -> Result<Response, Failure> {
    let address = app.client.call(ask::OwnAddress {})?;
    let code = QrCode::new(address.to_uppercase()).expect("an address fits a QR code");
    Ok(([(header::CONTENT_TYPE, "image/svg+xml")], code.render::<svg::Color>().build()).into_response())
}

/// Why a request failed, in words that the page shows as they are.
pub(crate) struct Failure(pub StatusCode, pub String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Input(_) | Error::Seal(_) | Error::OutboxFull => StatusCode::BAD_REQUEST,
            Error::TooMuchToPrepare => StatusCode::TOO_MANY_REQUESTS,
            Error::NoMessage | Error::Incomplete => StatusCode::NOT_FOUND,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self(status, error.to_string())
    }
}

impl From<MultipartError> for Failure {
    fn from(error: MultipartError) -> Self {
        Self(error.status(), error.body_text())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
