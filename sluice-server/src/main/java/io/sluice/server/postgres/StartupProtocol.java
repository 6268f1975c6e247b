package io.sluice.server.postgres;

import static io.sluice.server.postgres.MessageBody.createProtocolError;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.Deadlines;
import io.sluice.server.net.HandshakePacer;
import io.sluice.server.security.ClusterSecurity;
import io.sluice.server.security.NodeCertificates;
import io.sluice.server.security.ScramExchange;
import io.sluice.server.security.TokenVerifier;
import io.sluice.server.security.User;
import io.sluice.server.security.UserDirectory;
import io.sluice.server.security.UserFile.Account;
import io.sluice.server.session.ServerContext;
import io.sluice.server.session.SessionSettings;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection's messages up to its first ReadyForQuery. Every error in them is fatal. */
final class StartupProtocol {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupProtocol.class);

  private static final int CANCEL_REQUEST_CODE = 1234 << 16 | 5678;
  private static final int SSL_REQUEST_CODE = 1234 << 16 | 5679;
  private static final int GSS_REQUEST_CODE = 1234 << 16 | 5680;
  private static final int MAX_SECRET_KEY_LENGTH = 256;

  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_CLEARTEXT_PASSWORD = 3;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  /** A client that has been asked for its password. */
  private record Login(StartupPacket packet, ClusterSecurity security) {}

  private final PostgresConnection connection;
  private final ServerContext server;
  private final boolean isOverLimit;
  private final Future<?> timeout;
  private boolean isSslRequested;
  private boolean isGssRequested;
  private byte @Nullable [] certificateHash;
  private @Nullable Login login;
  private @Nullable ScramExchange exchange;
  private @Nullable Account account;

  StartupProtocol(PostgresConnection connection, ServerContext server, boolean isOverLimit) {
    this.connection = connection;
    this.server = server;
    this.isOverLimit = isOverLimit;
    Channel channel = connection.getChannel();
    this.timeout =
        Deadlines.scheduleUnlessClosed(channel, ClientLimits.HANDSHAKE_TIMEOUT, channel::close);
  }

  /** Handles the next message, and returns whether it had arrived completely. */
  boolean handleInput(MessageReader reader) {
    if (login != null && reader.peekType() != 'p') {
      throw createProtocolError(
          "expected a SASL response, got message type " + (int) reader.peekType());
    }
    MessageBody body = reader.pollMessage(login == null ? 0 : 1, null);
    if (body == null) {
      return false;
    }
    if (login == null) {
      handlePacket(body, reader);
    } else if (findTokenVerifier(login) instanceof TokenVerifier tokens) {
      TokenVerifier.Grant grant = tokens.verifyToken(body.readString());
      startSession(login.packet(), grant.user(), () -> tokens.checkStillValid(grant));
    } else if (exchange == null) {
      beginExchange(login, body);
    } else {
      finishExchange(login, Objects.requireNonNull(account), exchange, body);
    }
    connection.getWriter().socket().flushOutput();
    return true;
  }

  private void handlePacket(MessageBody body, MessageReader reader) {
    int code = body.readInt();
    if (code == CANCEL_REQUEST_CODE) {
      int processId = body.readInt();
      byte[] secretKey = body.readRemainingBytes();
      if (secretKey.length <= MAX_SECRET_KEY_LENGTH) {
        // Clients send their next statement after the close, and the request must not reach that
        // one.
        connection.closeAfter(server.gateway().cancelBackend(processId, secretKey));
      } else {
        connection.closeConnection();
      }
    } else if (code == SSL_REQUEST_CODE && !isSslRequested) {
      isSslRequested = true;
      negotiateTls(reader);
    } else if (code == GSS_REQUEST_CODE && !isGssRequested) {
      isGssRequested = true;
      connection.getWriter().socket().getBuffer().writeByte('N');
    } else {
      beginLogin(StartupPacket.parsePacket(code, body));
    }
  }

  private void negotiateTls(MessageReader reader) {
    ClusterSecurity security = server.security();
    if (security != null && reader.hasBufferedBytes()) {
      // An attacker on the path could have injected these bytes.
      throw createProtocolError("received unencrypted data after SSL request");
    }
    connection.getWriter().socket().getBuffer().writeByte(security == null ? 'N' : 'S');
    connection.getWriter().socket().flushOutput();
    if (security != null) {
      Channel channel = connection.getChannel();
      NodeCertificates certificates = security.certificates().get();
      certificateHash = certificates.certificateHash();
      HandshakePacer.queueHandshake(
          channel, () -> security.createTlsHandler(certificates, channel.alloc()));
    }
  }

  private void beginLogin(StartupPacket packet) {
    if (packet.needsNegotiation()) {
      connection.getWriter().writeProtocolNegotiation(packet.getVersion(), packet.extensions());
    }
    server.limits().checkLoginAllowed();
    if (isOverLimit) {
      throw server.limits().createConnectionLimitError();
    }
    ClusterSecurity security = server.security();
    if (security == null) {
      startSession(packet, new User(packet.user(), null), () -> {});
      return;
    }
    if (!isSslRequested) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "this server requires TLS; connect with sslmode=verify-full");
    }
    login = new Login(packet, security);
    connection.setCredentialReload(
        findTokenVerifier(login) instanceof TokenVerifier tokens
            ? tokens::getReload
            : security.users()::getReload);
    if (findTokenVerifier(login) != null) {
      connection.getWriter().writeAuthentication(AUTHENTICATION_CLEARTEXT_PASSWORD, "");
      return;
    }
    String mechanisms = String.join("\0", ScramExchange.listMechanisms(certificateHash)) + "\0\0";
    connection.getWriter().writeAuthentication(AUTHENTICATION_SASL, mechanisms);
  }

  /** Returns null unless the password of {@code login} is a token. */
  private static @Nullable TokenVerifier findTokenVerifier(Login login) {
    return login.packet().user().equals(TokenVerifier.USER_NAME) ? login.security().tokens() : null;
  }

  private void beginExchange(Login login, MessageBody body) {
    String mechanism = body.readString();
    MessageBody response = body.readValue();
    if (response == null) {
      throw createProtocolError("SASL initial response is missing");
    }
    account = login.security().users().findAccount(login.packet().user());
    exchange =
        new ScramExchange(
            account.verifier(), mechanism, response.readRemainingText(), certificateHash);
    connection
        .getWriter()
        .writeAuthentication(AUTHENTICATION_SASL_CONTINUE, exchange.createServerFirst());
  }

  private void finishExchange(
      Login login, Account account, ScramExchange exchange, MessageBody body) {
    String clientFinal = body.readRemainingText();
    UserDirectory users = login.security().users();
    String name = login.packet().user();
    InetSocketAddress address = (InetSocketAddress) connection.getChannel().remoteAddress();
    connection.continueAfter(
        users.runLoginCheck(
            address.getAddress(),
            name,
            () ->
                CompletableFuture.completedFuture(
                    verifyProof(exchange, clientFinal, name, address))),
        serverFinal -> {
          connection.getWriter().writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinal);
          startSession(login.packet(), account.user(), () -> users.checkStillValid(account));
          connection.getWriter().socket().flushOutput();
        });
  }

  /** Returns the server's final message, or throws 28P01. */
  private static String verifyProof(
      ScramExchange exchange, String clientFinal, String name, InetSocketAddress address) {
    String serverFinal = exchange.verifyClientFinal(clientFinal);
    if (serverFinal == null) {
      LOGGER
          .atInfo()
          .addKeyValue("user", name)
          .addKeyValue("client_address", address)
          .log("password authentication failed");
      throw UserDirectory.createPasswordError(name);
    }
    return serverFinal;
  }

  private void startSession(StartupPacket packet, User user, Runnable credentialCheck) {
    connection.getWriter().writeAuthentication(AUTHENTICATION_OK, "");
    packet.checkDatabase();
    SessionSettings settings = SessionSettings.createSettings(user, packet.settings());
    timeout.cancel(false);
    connection.startQueries(
        new QueryProtocol(
            new Session(
                connection, server, settings, credentialCheck, packet.getSecretKeyLength())));
  }
}
