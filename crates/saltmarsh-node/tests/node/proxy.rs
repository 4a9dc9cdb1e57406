//! Reverse proxies with their default settings, in front of a cluster's first validator.

use std::net::SocketAddr;
use std::process::{Child, Command};

use saltmarsh_devnet::PortReservation;
use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::support::*;

pub struct Proxy {
    pub address: SocketAddr,
    pub endpoint: Endpoint,
    process: Child,
    _resources: (TempDir, PortReservation),
}

impl Proxy {
    pub async fn start_nginx(cluster: &TestCluster, listen_options: &str) -> Self {
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {name};"))
            .concat();
        let command = ["nginx", "-e", "stderr", "-c", "proxy.conf", "-p", "."];
        Self::start(cluster, &command, |address, upstream| {
            format!(
                "daemon off; master_process off; pid nginx.pid; events {{}}
                http {{ access_log off; {temporary_paths} server {{ listen {address} {listen_options}; location / {{ proxy_pass http://{upstream}; }} }} }}"
            )
        })
        .await
    }

    pub async fn start_haproxy(cluster: &TestCluster) -> Self {
        Self::start(cluster, &["haproxy", "-q", "-f", "proxy.conf"], |address, upstream| {
            format!("global\n maxconn 100\nlisten api\n mode http\n bind {address}\n server validator {upstream}\n")
        })
        .await
    }

    async fn start(
        cluster: &TestCluster,
        command: &[&str],
        format_config: impl FnOnce(SocketAddr, SocketAddr) -> String,
    ) -> Self {
        let (directory, reservation) = (TempDir::new().unwrap(), PortReservation::new(2).unwrap());
        let address = reservation.list_endpoints()[0].api_listen_address;
        let config = format_config(address, cluster.load_config(0).api.listen_address);
        std::fs::write(directory.path().join("proxy.conf"), config).unwrap();
        let proxy = Self {
            address,
            endpoint: Endpoint {
                url: format!("http://{address}"),
                ..cluster.get_endpoint(0)
            },
            process: Command::new(command[0])
                .args(&command[1..])
                .current_dir(&directory)
                .spawn()
                .unwrap(),
            _resources: (directory, reservation),
        };
        wait_until("the proxy listens", async || {
            TcpStream::connect(address).await.is_ok()
        })
        .await;
        proxy
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}
