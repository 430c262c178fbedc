//! What the page asks for, and does. `page/api.js` is the other end.

use std::{sync::Arc, time::Duration};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Multipart, Path, Query, State, multipart::MultipartError};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use qrcode::{QrCode, render::svg};
use serde::{Deserialize, Serialize};
use swarmpost_client::social::{Conversation, GroupEvent, Line, Owed, Progress, parse_key};
use swarmpost_client::{Client, Error, PHOTO_FILE_BYTES_MAX, Row, Tx, holds_location};
use tokio::sync::watch;

use crate::packing::{Packing, Unqueued};

/// How long a request for the state waits for a change.
const CHANGE_WAIT: Duration = Duration::from_secs(25);
const HISTORY_MESSAGES_MAX: u32 = 200;
/// A longer text would freeze the page.
const TEXT_BYTES_MAX: usize = 64 * 1024;
/// Room for a form's boundaries and headers.
const FORM_OVERHEAD_BYTES: usize = 64 * 1024;
/// What may be shown in the page. Nothing that can hold a script is here, SVG least of all.
const PHOTO_TYPES: [&str; 4] = ["image/jpeg", "image/png", "image/gif", "image/webp"];

struct App {
    client: Client,
    packing: Arc<Packing>,
    /// Counts the client's changes, so that a page can say which it has seen.
    change: watch::Receiver<u64>,
}

type Shared = State<Arc<App>>;

/// The routes, and the task that must run beside them.
pub(crate) fn routes(client: Client) -> (Router, impl Future<Output = ()>) {
    let ((counter, change), mut changes) = (watch::channel(0), client.changes());
    let packing = Packing::new(client.clone(), counter.clone());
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
        .route("/api/conversations/{key}/urgent", get(unread_urgent))
        .route("/api/unqueued/{id}", get(unqueued_file))
        .route("/api/owed", get(owed))
        .route("/api/contact-name", get(contact_name))
        .route("/api/actions", post(act))
        .route("/api/files/{row}", get(file))
        .route("/api/files/{row}/preview", get(preview))
        .layer(DefaultBodyLimit::max(PHOTO_FILE_BYTES_MAX + FORM_OVERHEAD_BYTES))
        .with_state(Arc::new(App { client, packing, change }));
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
    progress: Progress,
    conversations: Vec<Conversation>,
    unqueued: Vec<Unqueued>,
}

async fn state(State(app): Shared, Query(seen): Query<Seen>) -> Result<Json<PageState>, Failure> {
    let mut change = app.change.clone();
    // With no change in time the answer is the same state again, which shows the page that the server is alive.
    let _ = tokio::time::timeout(CHANGE_WAIT, change.wait_for(|change| Some(*change) != seen.after)).await;
    let (change, online) = (*change.borrow(), app.client.link().is_some());
    // Before the store, so that a message which is being queued is in one or the other.
    let unqueued = app.packing.list();
    app.client.read(|tx| {
        Ok(Json(PageState {
            change,
            address: tx.own_address_text()?,
            online,
            progress: tx.progress()?,
            conversations: tx.conversations()?,
            unqueued,
        }))
    })
}

#[derive(Deserialize)]
struct View {
    limit: u32,
    /// The last message to show, if not the latest.
    through: Option<Row>,
}

async fn history(
    State(app): Shared,
    Path(key): Path<String>,
    Query(view): Query<View>,
) -> Result<Json<Vec<Line>>, Failure> {
    let key = parse_key(&key)?;
    let entries = app.client.read(|tx| {
        let last = view.through.and_then(|row| tx.entry(row).ok()).filter(|last| last.conversation == key);
        let limit = view.limit.min(HISTORY_MESSAGES_MAX).saturating_sub(last.is_some().into());
        Ok::<_, Error>(tx.history(&key, view.through, limit)?.into_iter().chain(last).collect::<Vec<_>>())
    })?;
    let lines = entries.into_iter().map(|entry| {
        let mut line = app.client.read(|tx| tx.line(entry))?;
        if line.text.len() > TEXT_BYTES_MAX {
            let start = &line.text[..line.text.floor_char_boundary(TEXT_BYTES_MAX)];
            line.text = format!("{start}…\n(Cut short. “swarmpost history” shows it all.)");
        }
        Ok(line)
    });
    lines.collect::<Result<_, _>>().map(Json)
}

async fn group_events(State(app): Shared, Path(key): Path<String>) -> Result<Json<Vec<GroupEvent>>, Failure> {
    Ok(Json(app.client.read(|tx| tx.group_events(&parse_key(&key)?, HISTORY_MESSAGES_MAX))?))
}

async fn owed(State(app): Shared) -> Result<Json<Vec<Owed>>, Failure> {
    blocking(move || Ok(app.client.read(|tx| tx.owed(None))?)).await.map(Json)
}

async fn unread_urgent(State(app): Shared, Path(key): Path<String>) -> Result<Json<Vec<Row>>, Failure> {
    Ok(Json(app.client.read(|tx| tx.unread_urgent(&parse_key(&key)?))?))
}

#[derive(Deserialize)]
struct Person {
    address: String,
}

async fn contact_name(
    State(app): Shared,
    Query(person): Query<Person>,
) -> Result<Json<Option<String>>, Failure> {
    Ok(Json(app.client.read(|tx| tx.name_of(&tx.resolve_person(&person.address)?))?))
}

/// Once the form is here, the message no longer depends on the page.
async fn send(State(app): Shared, Path(key): Path<String>, mut form: Multipart) -> Result<Json<()>, Failure> {
    let (mut message, mut keep_location) = (Unqueued { key, ..Unqueued::default() }, false);
    while let Some(field) = form.next_field().await? {
        match field.name() {
            Some(name @ ("file" | "photo")) => {
                message.is_photo = name == "photo";
                message.file_name = Some(field.file_name().unwrap_or("file").to_owned());
                message.data = field.bytes().await?;
            }
            Some("urgent") => message.urgent = true,
            Some("keep_location") => keep_location = true,
            _ => message.text = field.text().await?,
        }
    }
    let accept = move || {
        if !message.is_photo && !keep_location && holds_location(&message.data) {
            return Err(Failure(StatusCode::CONFLICT, "This picture says where it was taken.".to_owned()));
        }
        app.packing.accept(message)
    };
    blocking(accept).await.map(Json)
}

async fn unqueued_file(State(app): Shared, Path(id): Path<u64>) -> Result<Response, Failure> {
    let message = app.packing.list().into_iter().find(|one| one.id == id).ok_or(Error::NoMessage)?;
    Ok(attachment(message.data))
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
        row: Row,
    },
    Discard {
        id: u64,
    },
    Cancel {
        row: Row,
    },
    Delete {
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
    let made = blocking(move || {
        match action {
            Action::Discard { id } => app.packing.discard(id),
            Action::Delete { row } => app.client.remove_copies(&[row])?,
            _ => {}
        }
        Ok(app.client.write(|tx| perform(tx, action))?)
    });
    let made = made.await?;
    Ok(Json(made.map(|key| data_encoding::HEXLOWER.encode(&key.0))))
}

fn perform(tx: &Tx, action: Action) -> Result<Option<swarmpost_base::PublicKey>, Error> {
    match action {
        Action::AddContact { name, address } => {
            let address = tx.resolve_person(&address)?;
            return tx.add_contact(&name, &address).map(|()| Some(address.0));
        }
        Action::CreateGroup { name, announce: false } => return tx.create_group(&name).map(Some),
        Action::CreateGroup { name, announce: true } => return tx.create_announcement_group(&name).map(Some),
        Action::RenameGroup { key, name } => tx.rename_group(&parse_key(&key)?, &name)?,
        Action::SetAdmin { key, member, admin: true } => {
            tx.add_admins(&parse_key(&key)?, &[tx.resolve_person(&member)?])?
        }
        Action::SetAdmin { key, member, admin: false } => {
            tx.remove_admins(&parse_key(&key)?, &[tx.resolve_person(&member)?])?
        }
        Action::JoinGroup { key } => tx.join_group(&parse_key(&key)?)?,
        Action::MovePosts { key, to } => drop(tx.move_posts(&parse_key(&key)?, &parse_key(&to)?)?),
        Action::Block { address, blocked } => tx.set_blocked(&tx.resolve_person(&address)?, blocked)?,
        Action::AddMember { key, member } => {
            tx.add_members(&parse_key(&key)?, &[tx.resolve_person(&member)?])?
        }
        Action::RemoveMember { key, member } => {
            tx.remove_members(&parse_key(&key)?, &[tx.resolve_person(&member)?])?
        }
        Action::LeaveGroup { key } => tx.leave_group(&parse_key(&key)?)?,
        Action::CloseGroup { key } => tx.close_group(&parse_key(&key)?)?,
        Action::ConfirmChanges { key } => tx.confirm_changes(&parse_key(&key)?)?,
        Action::CancelChanges { key } => tx.cancel_changes(&parse_key(&key)?)?,
        Action::MarkRead { key, row } => tx.mark_read_but_urgent(&parse_key(&key)?, row)?,
        Action::MarkSeen { row } => tx.mark_one_read(row)?,
        Action::Discard { .. } => {}
        Action::Cancel { row } => drop(tx.withdraw(row)?),
        Action::Delete { row } => tx.delete(row)?,
        Action::Download { row } => tx.request_attachment(row)?,
        Action::LowData { on } => tx.set_low_data(on)?,
    }
    Ok(None)
}

async fn file(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    Ok(attachment(blocking(move || Ok(app.client.content(row)?)).await?.data))
}

/// A file's type is judged by its bytes, and opening its link always saves it, so it can never become a page here.
fn attachment(data: Bytes) -> Response {
    let photo = infer::get(&data).map(|kind| kind.mime_type()).filter(|kind| PHOTO_TYPES.contains(kind));
    let kind = photo.unwrap_or("application/octet-stream");
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, "attachment")], data).into_response()
}

async fn preview(State(app): Shared, Path(row): Path<Row>) -> Result<Response, Failure> {
    let preview = app.client.read(|tx| tx.entry(row))?.preview.ok_or(Error::NoMessage)?;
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
    let address = app.client.read(|tx| tx.own_address_text())?;
    let code = QrCode::new(address.to_uppercase()).expect("an address fits a QR code");
    Ok(([(header::CONTENT_TYPE, "image/svg+xml")], code.render::<svg::Color>().build()).into_response())
}

/// Why a request failed, in words that the page shows as they are.
pub(crate) struct Failure(pub StatusCode, pub String);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Input(_) | Error::Seal(_) | Error::OutboxFull => StatusCode::BAD_REQUEST,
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
