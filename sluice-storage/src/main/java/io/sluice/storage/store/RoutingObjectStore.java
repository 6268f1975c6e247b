package io.sluice.storage.store;

import io.sluice.runtime.error.QueryException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the store by a location's scheme. The S3 client is created on first use. */
public final class RoutingObjectStore implements ObjectStore, AutoCloseable {
  private static final List<String> S3_SCHEMES = List.of("s3://", "s3a://", "s3n://");

  private final LocalObjectStore local;
  private final S3Config s3Config;
  private final CredentialRegistry credentials;

  /** Created under the monitor, which takes seconds. The answer to a probe reads it without. */
  private volatile @Nullable S3ObjectStore s3;

  public RoutingObjectStore(String dataLocation, S3Config s3Config) {
    this(List.of(dataLocation), s3Config);
  }

  public RoutingObjectStore(Collection<String> dataLocations, S3Config s3Config) {
    this.local = new LocalObjectStore(LocalVolume.combineVolumes(dataLocations));
    this.s3Config = s3Config;
    this.credentials = new CredentialRegistry();
  }

  public S3Config getS3Config() {
    return s3Config;
  }

  public CredentialRegistry getCredentials() {
    return credentials;
  }

  @Override
  public List<String> listDirectories(String location) {
    return chooseStore(location).listDirectories(location);
  }

  /**
   * Returns the objects that start with {@code prefix} and have no later slash, hidden ones too.
   */
  public List<StoredObject> listS3Siblings(String prefix) {
    return getS3Store(prefix).listSiblings(prefix);
  }

  @Override
  public ListingPass visitObjects(String location, ListingVisitor visitor) {
    return chooseStore(location).visitObjects(location, visitor);
  }

  @Override
  public ListingPass visitObjectsAgain(
      String location, ListingPass previous, ListingVisitor visitor) {
    return chooseStore(location).visitObjectsAgain(location, previous, visitor);
  }

  @Override
  public @Nullable DirectoryWatch watchDirectory(String location, DirectoryWatch.Visitor visitor) {
    return chooseStore(location).watchDirectory(location, visitor);
  }

  @Override
  public StoredObject identifyContent(StoredObject listed, @Nullable StoredObject previous) {
    return chooseStore(listed.location()).identifyContent(listed, previous);
  }

  @Override
  public boolean isIdentified(StoredObject object) {
    return !isLocal(object.location()) || local.isIdentified(object);
  }

  @Override
  public String getOrigin() {
    return local.getOrigin();
  }

  @Override
  public StallMonitor getStallMonitor() {
    return local.getStallMonitor();
  }

  @Override
  public boolean hasStalledRead() {
    return local.hasStalledRead() || (s3 instanceof S3ObjectStore store && store.hasStalledRead());
  }

  @Override
  public void addReaderOrigin(String origin) {
    local.addReaderOrigin(origin);
  }

  @Override
  public long readSize(String location) {
    return readSize(location, null);
  }

  @Override
  public long readSize(String location, @Nullable String credentialScope) {
    return chooseStore(location).readSize(location, credentialScope);
  }

  @Override
  public byte @Nullable [] readCurrentTail(String location, int maxByteCount) {
    return isLocal(location) ? local.readCurrentTail(location, maxByteCount) : null;
  }

  /** The location of a REST catalog's table is only its name, and counts as remote. */
  @Override
  public boolean isRemote(String location) {
    return !isLocal(location);
  }

  @Override
  public ReadableObject openObject(StoredObject object) {
    return chooseStore(object.location()).openObject(object);
  }

  @Override
  public long getReadBytes() {
    return local.getReadBytes() + (s3 instanceof S3ObjectStore store ? store.getReadBytes() : 0);
  }

  @Override
  public synchronized void close() {
    if (s3 != null) {
      s3.close();
    }
  }

  public static boolean isLocal(String location) {
    return location.startsWith("/") || location.startsWith("file:");
  }

  private ObjectStore chooseStore(String location) {
    return isLocal(location) ? local : getS3Store(location);
  }

  /** Returns the store of {@code location}, which must be on S3. */
  public S3ObjectStore getS3Store(String location) {
    if (S3_SCHEMES.stream().noneMatch(location::startsWith)) {
      throw QueryException.createUnsupported("the scheme of location \"" + location + "\"");
    }
    return s3 instanceof S3ObjectStore store ? store : createS3Store();
  }

  private synchronized S3ObjectStore createS3Store() {
    if (s3 == null) {
      s3 = new S3ObjectStore(s3Config, credentials);
    }
    return s3;
  }
}
