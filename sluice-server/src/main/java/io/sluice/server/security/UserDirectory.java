package io.sluice.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.config.ConfigPart;
import io.sluice.server.config.ConfigurationException;
import io.sluice.server.config.FileReloader;
import io.sluice.server.config.LiveConfig;
import io.sluice.server.security.UserFile.Account;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The users of a coordinator. One background thread reloads their file when it changes. Another
 * checks plaintext passwords, which takes too long for a network thread. Thread-safe.
 */
public final class UserDirectory implements AutoCloseable {

  private static final int MAX_PENDING_CHECK_COUNT = 1024;

  private record CheckedPassword(Account account, byte[] digest) {}

  private final Supplier<byte[]> secret;
  private final PauseMonitor pauses;
  private final CredentialExpiry expiry;
  private final LoginThrottle throttle =
      new LoginThrottle(
          CompletableFuture.delayedExecutor(
              LoginThrottle.FAILURE_DELAY.toNanos(), TimeUnit.NANOSECONDS, Runnable::run));
  private final Map<String, CheckedPassword> checkedPasswords = new ConcurrentHashMap<>();
  private final Semaphore checkPermits = new Semaphore(MAX_PENDING_CHECK_COUNT);
  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sluice-users").daemon().factory());
  private final ExecutorService checkExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("sluice-passwords").daemon().factory());

  /** An account stays the same instance for as long as every version of the file has it. */
  private volatile Map<String, Account> accounts = Map.of();

  private volatile List<String> namesWithColon = List.of();

  /**
   * Creates a directory; {@code secret} returns a key that all nodes share and clients do not know.
   */
  UserDirectory(ConfigPart users, Supplier<byte[]> secret, Duration maxStaleness) {

    this.secret = secret;

    FileReloader reloader =
        users.loadAndWatch(reloadExecutor, files -> loadAccounts(users.getLocation(), files));
    this.pauses = new PauseMonitor(reloader::reloadIfChanged, reloadExecutor, System::nanoTime);
    this.expiry =
        new CredentialExpiry(LiveConfig.USER_FILE_NAME, reloader::getNextPollNanos, maxStaleness);
    // All threads start with the node.
    checkExecutor.execute(() -> {});
  }

  private void loadAccounts(String file, Map<String, String> files) {
    if (!(files.get(file) instanceof String content)) {
      throw new ConfigurationException(file + " does not exist");
    }
    Map<String, Account> loadedAccounts = UserFile.parseAccounts(file, content);
    loadedAccounts.replaceAll((name, loaded) -> {
      Account previous = accounts.get(name);
      return previous != null
              && previous.user().equals(loaded.user())
              && previous.verifier().formatVerifier().equals(loaded.verifier().formatVerifier())
          ? previous
          : loaded;
    });
    accounts = loadedAccounts;
    namesWithColon = loadedAccounts.keySet().stream().filter(name -> name.contains(":")).toList();
    checkedPasswords.keySet().retainAll(loadedAccounts.keySet());
  }

  /**
   * Returns the account of {@code name}. For an unknown name it returns a stable account that no
   * password matches, so that authentication does not reveal which users exist.
   */
  public Account findAccount(String name) {
    Account account = getAccounts().get(name);
    if (account != null) {
      return account;
    }
    byte[] salt = Arrays.copyOf(computeDigest("salt:" + name), ScramVerifier.SALT_LENGTH);
    byte[] key = new byte[ScramVerifier.KEY_LENGTH];
    return new Account(
        new User(name, null),
        new ScramVerifier(ScramVerifier.DEFAULT_ITERATION_COUNT, salt, key, key));
  }

  /**
   * Checks {@code credentials} of the form {@code name:password}, in which both parts may contain
   * colons. Credentials that matched before are recognized at once.
   */
  public CompletableFuture<User> authenticateUser(InetAddress address, String credentials) {
    return runLoginCheck(
        address,
        credentials.substring(0, credentials.indexOf(':')),
        () -> pauses.runAfterReload(() -> checkPassword(credentials)));
  }

  /**
   * Runs {@code check}, which fails for a wrong password, once the {@link LoginThrottle} lets it.
   */
  public <T> CompletableFuture<T> runLoginCheck(
      InetAddress address, String name, Supplier<CompletableFuture<T>> check) {
    return throttle.runCheck(address, name, check);
  }

  /**
   * Returns what must be done before {@link #findAccount} and {@link #checkStillValid} are current.
   */
  public CompletableFuture<?> getReload() {
    return pauses.getReload();
  }

  private CompletableFuture<User> checkPassword(String credentials) {
    String shortestName = credentials.substring(0, credentials.indexOf(':'));
    List<Account> candidates =
        Stream.concat(
                Stream.of(shortestName),
                namesWithColon.stream().filter(name -> credentials.startsWith(name + ":")))
            .map(this::findAccount)
            .toList();
    byte[] digest = computeDigest("password:" + credentials);
    for (Account account : candidates) {
      CheckedPassword checked = checkedPasswords.get(account.user().name());
      if (checked != null
          && checked.account() == account
          && MessageDigest.isEqual(checked.digest(), digest)) {
        return CompletableFuture.completedFuture(account.user());
      }
    }
    if (!checkPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new QueryException(
              SqlState.INSUFFICIENT_RESOURCES,
              "more than %d password checks are pending".formatted(MAX_PENDING_CHECK_COUNT)));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          checkPermits.release();
          for (Account account : candidates) {
            String name = account.user().name();
            if (account.verifier().matchesPassword(credentials.substring(name.length() + 1))) {
              checkStillValid(account);
              checkedPasswords.put(name, new CheckedPassword(account, digest));
              return account.user();
            }
          }
          throw createPasswordError(shortestName);
        },
        checkExecutor);
  }

  /** Throws 28000 if {@code account} has been removed, or given another password or tenant. */
  public void checkStillValid(Account account) {
    User user = account.user();
    if (getAccounts().get(user.name()) != account) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "user \"" + user.name() + "\" was removed or changed; connect again");
    }
  }

  public static QueryException createPasswordError(String name) {
    return new QueryException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + name + "\"");
  }

  @Override
  public void close() {
    pauses.close();
    reloadExecutor.shutdownNow();
    checkExecutor.shutdownNow();
  }

  private Map<String, Account> getAccounts() {
    expiry.checkNotExpired();
    return accounts;
  }

  private byte[] computeDigest(String text) {
    return ScramFunctions.hmac(SCRAM_SHA_256, secret.get(), text.getBytes(UTF_8));
  }
}
