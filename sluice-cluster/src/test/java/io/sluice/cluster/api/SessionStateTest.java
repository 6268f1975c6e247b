package io.sluice.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionStateTest {
  @ParameterizedTest
  @EnumSource(names = {"CONNECTION_FAILURE", "INTERNAL_ERROR", "IO_ERROR", "DISK_FULL"})
  void hidesNodesOnlyFromBoundUser(SqlState state) {
    QueryException failure =
        new QueryException(state, "worker-1 at 10.0.0.1:7000: /state/worker-1/spill");
    QueryException redacted = createSession(true).redactFailure(failure);
    assertThat(redacted.getSqlState()).isEqualTo(state);
    assertThat(redacted.getMessage()).doesNotContain("worker-1", "10.0.0.1");
    assertThat(createSession(false).redactFailure(failure)).isSameAs(failure);
  }

  @Test
  void hidesReasonOfCatalog() {
    String refusal = "the Iceberg catalog refuses table \"events\"";
    QueryException failure =
        new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            refusal + ": role \"reader\": no s3://lake/tenant_id=2");
    assertThat(createSession(true).redactFailure(failure)).hasMessage(refusal);
  }

  private static SessionState createSession(boolean isBound) {
    return new SessionState("user", "1", isBound, ZoneOffset.UTC, 0, 0, 0, Map.of());
  }
}
