//! Passwords and libpq's TLS options.

use std::{fs, net::TcpListener};

use crate::support::*;

/// A server that accepts only TLS over TCP, with a password or a client certificate.
struct TlsServer {
    server: Server,
    port: u16,
}

impl TlsServer {
    /// Creates certificates without alternative names, as PostgreSQL's manual does, and uses `certificate`.
    fn start(certificate: &str) -> Self {
        let mut this = Self {
            server: Server::start_followed(),
            port: 0,
        };
        let issuer = "-CA root.pem -CAkey root.key -addext basicConstraints=CA:FALSE";
        for (name, common_name, issuer) in [
            ("root", "root", ""),
            ("self", "db.bank.example", ""),
            ("issued", "db.bank.example", issuer),
            ("client", "certified", issuer),
        ] {
            this.run_openssl(&format!(
                "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={common_name} {issuer} -out {name}.pem -keyout {name}.key"
            ));
        }
        let server = &this.server;
        server.run_sql("ALTER ROLE bulwark PASSWORD 'test-password'; CREATE ROLE certified LOGIN IN ROLE bulwark");
        server.run_pg_ctl("stop");
        let rules =
            "hostssl all certified 127.0.0.1/32 cert\nhostssl all all 127.0.0.1/32 scram-sha-256\n";
        fs::write(server.get_directory().join("data/pg_hba.conf"), rules).unwrap();
        // Another process can take the port before the server does.
        this.port = wait_until(|| {
            let port = TcpListener::bind("127.0.0.1:0")
                .unwrap()
                .local_addr()
                .unwrap()
                .port();
            server.configure(&format!(
                "listen_addresses = '127.0.0.1'\nport = {port}\nssl = on\nssl_ca_file = '../root.pem'\n\
                 ssl_cert_file = '../{certificate}.pem'\nssl_key_file = '../{certificate}.key'"
            ));
            server
                .run_program("pg_ctl", ["--pgdata=data", "--log=server.log", "start"])
                .map(|_| port)
        });
        this
    }

    fn run_openssl(&self, arguments: &str) {
        self.server
            .run_program("openssl", arguments.split_whitespace())
            .unwrap();
    }

    /// `DIR` in `options` stands for the directory of the certificates.
    fn open_source(&self, options: &str) -> Source {
        let options = options.replace("DIR", self.server.get_directory().to_str().unwrap());
        let connection = format!(
            "host=db.bank.example hostaddr=127.0.0.1 port={} dbname=postgres user=bulwark password=test-password sslmode=verify-full {options}",
            self.port
        );
        Source::open(&connection, FOLLOW)
    }
}

#[test]
fn certificates_of_the_postgresql_manual_are_verified() {
    for (certificate, trusted, other) in [("issued", "root", "self"), ("self", "self", "root")] {
        let server = TlsServer::start(certificate);
        let open_source =
            |options: &str| server.open_source(&format!("sslrootcert=DIR/{trusted}.pem {options}"));
        for options in [
            "",
            "user=certified sslcert=DIR/client.pem sslkey=DIR/client.key ssl_min_protocol_version=TLSv1.3",
            "host=127.0.0.1 sslmode=verify-ca",
        ] {
            open_source(options).assert_balance(DEBTOR, DEBT);
        }
        open_source("host=127.0.0.1").assert_refused("NotValidForName");
        open_source("user=certified").assert_refused("requires a valid client certificate");
        open_source("password=other").assert_refused("password authentication failed");
        for mode in ["prefer", "require", "verify-ca", "verify-full"] {
            let error = open_source(&format!("sslmode={mode} sslrootcert=DIR/{other}.pem"))
                .assert_refused("invalid peer certificate");
            assert!(!error.contains("test-password"));
        }
    }
}

#[test]
fn url_works_with_ca_file_and_without_one_on_loopback() {
    let TlsServer { server, port } = TlsServer::start("issued");
    let url = format!("postgresql://bulwark:test-password@127.0.0.1:{port}/postgres");
    Source::open(&url, FOLLOW).assert_balance(DEBTOR, DEBT);
    let settings = format!(
        "{FOLLOW}ca_file = {:?}",
        server.get_directory().join("root.pem")
    );
    Source::open(
        &(url + "?sslmode=require&host=db.bank.example&hostaddr=127.0.0.1"),
        &settings,
    )
    .assert_balance(DEBTOR, DEBT);
}

#[test]
fn revoked_certificate_is_not_queried() {
    let server = TlsServer::start("issued");
    let directory = server.server.get_directory();
    let config = "[ca]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\ndefault_crl_days=1\n";
    for (name, content) in [("index", ""), ("number", "01\n"), ("ca.cnf", config)] {
        fs::write(directory.join(name), content).unwrap();
    }
    let run_authority = |arguments: &str| {
        server.run_openssl(&format!(
            "ca -config ca.cnf -name ca -cert root.pem -keyfile root.key {arguments}"
        ))
    };
    let publish_list = |arguments: &str| {
        run_authority(&format!("-gencrl -out next.pem {arguments}"));
        fs::rename(directory.join("next.pem"), directory.join("crl.pem")).unwrap();
    };
    run_authority("-revoke issued.pem");
    publish_list("");
    let source = server.open_source("sslrootcert=DIR/root.pem sslcrl=DIR/crl.pem");
    source.assert_refused("Revoked");
    fs::write(directory.join("index"), "").unwrap();
    publish_list("-crl_lastupdate 200101000000Z -crl_nextupdate 200102000000Z");
    source.assert_refused("revocation list expired");
    publish_list("");
    source.assert_balance(DEBTOR, DEBT);
}
