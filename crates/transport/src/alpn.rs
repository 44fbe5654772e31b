//! The ALPN protocols, by which a TLS handshake selects the channel and the newest common wire version.

use std::io;

use bulwark_types::wire::{MIN_WIRE_VERSION, WIRE_VERSION};
use rustls::{AlertDescription, Error, server::Acceptor};
use tokio::net::TcpStream;

use crate::Channel;

/// A ClientHello of this build has about 1,500 bytes.
const MAX_CLIENT_HELLO_LENGTH: usize = 4096;

/// Lists the newest version first, since a server selects its first protocol that the client offers.
fn list_offers(channel: Channel) -> impl Iterator<Item = (u8, Vec<u8>)> {
    let build_name = move |version| format!("bulwark/{version}/{}", channel.get_name());
    ((MIN_WIRE_VERSION..=WIRE_VERSION).rev())
        .map(move |version| (version, build_name(version).into()))
}

pub(crate) fn list_protocols(channels: &[Channel]) -> Vec<Vec<u8>> {
    let offers = channels.iter().copied().flat_map(list_offers);
    offers.map(|(_, protocol)| protocol).collect()
}

/// Returns the channel and the wire version of `protocol`.
pub(crate) fn parse_protocol(protocol: &[u8]) -> Option<(Channel, u8)> {
    Channel::ALL.into_iter().find_map(|channel| {
        let (version, _) = list_offers(channel).find(|(_, offer)| offer == protocol)?;
        Some((channel, version))
    })
}

/// Returns the channel that the client of `socket` offers, if its first bytes are a whole ClientHello. It consumes none.
pub(crate) async fn peek_channel(socket: &TcpStream) -> Option<Channel> {
    let (mut buffer, mut acceptor) = (vec![0; MAX_CLIENT_HELLO_LENGTH], Acceptor::default());
    let length = socket.peek(&mut buffer).await.ok()?;
    acceptor.read_tls(&mut &buffer[..length]).ok()?;
    let hello = acceptor.accept().ok()??;
    let (channel, _) = hello.client_hello().alpn()?.find_map(parse_protocol)?;
    Some(channel)
}

/// Names the cause of a client's failed TLS handshake, if the server has none of its protocols.
pub(crate) fn explain_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|error| error.downcast_ref()) {
        Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the peer supports none of this build's wire versions, {MIN_WIRE_VERSION} to {WIRE_VERSION}; \
             upgrade the older process as CHANGELOG.md describes"
            ),
        ),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use bulwark_sealing::testing::TestCluster;
    use bulwark_types::ids::NodeId;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{dialer::Dialer, testing::TestNetwork, tls::ConnectionId};

    /// Connects this build to a server that has `versions`, and returns the negotiated one.
    async fn negotiate_version(versions: &[u8]) -> io::Result<u8> {
        let cluster =
            TestNetwork::new(TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology);
        let [client, server] =
            ["bank:bank-00", "bank:bank-01"].map(|name| name.parse::<NodeId>().expect("a name"));
        let protocols = versions
            .iter()
            .map(|version| format!("bulwark/{version}/agent").into());
        let identity = cluster.identities[&server].replace_server_protocols(protocols.collect());
        let _server = crate::Network::start(
            identity,
            cluster.topology.subscribe(),
            cluster.records.clone(),
            cluster.get_listener(server),
        );
        let (dialer, topology) = (Dialer::default(), cluster.topology.borrow().clone());
        let connection = cluster.identities[&client].connect(
            &dialer,
            &topology,
            server,
            Channel::Agent,
            ConnectionId::create_primary(),
        );
        Ok(connection.await?.1.wire_version)
    }

    #[tokio::test]
    async fn peers_use_their_newest_common_version_or_name_the_cause() {
        let version = negotiate_version(&[WIRE_VERSION + 1, WIRE_VERSION, WIRE_VERSION - 1]).await;
        assert_eq!(version.expect("a common version"), WIRE_VERSION);
        for version in [MIN_WIRE_VERSION - 1, WIRE_VERSION + 1] {
            let error = negotiate_version(&[version])
                .await
                .expect_err("no common version");
            assert!(
                error
                    .to_string()
                    .contains("none of this build's wire versions"),
                "{error}"
            );
        }
    }
}
