package io.sluice.server.config;

import io.sluice.cluster.api.ConfigStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a node's configuration that change without a restart. A null part is not in use. */
public final class LiveConfig implements AutoCloseable {
  public static final String USER_FILE_NAME = "users.json";
  private static final String VIEW_GLOB = "[!.]*.sql";

  private final @Nullable SharedLocation shared;
  public final @Nullable ConfigPart views;
  public final @Nullable ConfigPart users;
  public final @Nullable ConfigPart tenantLimits;

  /** Locates the parts, and reads none. */
  public LiveConfig(NodeOptions options) {
    CommonOptions common = options.common;
    ConfigSource viewSource;
    ConfigSource userSource;
    ConfigSource limitSource;
    if (common.sharedConfigLocation instanceof String location) {
      shared =
          new SharedLocation(location, common.storage.createS3Config(), common.refreshInterval);
      viewSource = shared.selectFiles("views", VIEW_GLOB);
      userSource = common.securityDirectory == null ? null : shared.selectFile(USER_FILE_NAME);
      limitSource = shared.selectFile("tenant-limits.json");
    } else {
      shared = null;
      viewSource =
          common.viewDirectory == null
              ? null
              : new LocalSource("--views", common.viewDirectory, VIEW_GLOB);
      userSource =
          common.securityDirectory == null
              ? null
              : new LocalSource("users", common.securityDirectory.resolve(USER_FILE_NAME), null);
      limitSource = common.limits.findLimitSource();
    }
    views = options.role.isCoordinator() ? createPart("views", viewSource) : null;
    users = createPart("users", userSource);
    tenantLimits = createPart("tenant_limits", limitSource);
  }

  public List<ConfigStatus> listStatuses() {
    return Stream.of(views, users, tenantLimits)
        .flatMap(Stream::ofNullable)
        .map(ConfigPart::getStatus)
        .toList();
  }

  /** Returns the current files of {@code part}, or none if it is null. */
  public static Map<String, String> readFiles(@Nullable ConfigPart part) {
    return part == null ? Map.of() : part.readFiles();
  }

  @Override
  public void close() {
    if (shared != null) {
      shared.close();
    }
  }

  private static @Nullable ConfigPart createPart(String name, @Nullable ConfigSource source) {
    return source == null ? null : new ConfigPart(name, source);
  }
}
