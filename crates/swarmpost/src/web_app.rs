//! The web app's address, and the links that join by it.

/// Where the web app is served.
#[derive(Clone)]
pub struct App(String);

impl App {
    pub fn parse(url: &str) -> Result<Self, &'static str> {
        let is_secure =
            ["https://", "http://localhost:", "http://127.0.0.1:"].iter().any(|start| url.starts_with(start));
        if !is_secure || url.contains(['#', '?', ' ']) {
            return Err("give the app's address, such as https://mail.example.org/");
        }
        Ok(Self(url.trim_end_matches('/').to_owned()))
    }

    /// The invite follows the `#`, which a browser keeps to itself. Capitals make a smaller code.
    pub fn link(&self, invite: &str) -> String {
        format!("{}/#{}", self.0, invite.to_uppercase())
    }
}
