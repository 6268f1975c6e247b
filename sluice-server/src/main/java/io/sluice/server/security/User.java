package io.sluice.server.security;

import org.jspecify.annotations.Nullable;

/**
 * An authenticated identity.
 *
 * @param tenant the tenant to which the user is bound, or null for a service user, who sees every
 *     tenant and may restrict a session to any one
 * @param mayIngest whether the user may write rows: those of {@code tenant}, or else any
 */
public record User(String name, @Nullable String tenant, boolean mayIngest) {
  public static final String DEFAULT_NAME = "sluice";

  /** Creates a user who only reads. */
  public User(String name, @Nullable String tenant) {
    this(name, tenant, false);
  }

  /** Returns the owner of the memory that the user reserves before a session has a tenant. */
  public String getMemoryOwner() {
    return tenant == null ? name : tenant;
  }
}
