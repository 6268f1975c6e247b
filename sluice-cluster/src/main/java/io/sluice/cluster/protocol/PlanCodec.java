package io.sluice.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.sluice.columnar.Value;
import io.sluice.execution.reuse.RecurringFragment;
import io.sluice.plan.Distribution;
import io.sluice.plan.Expression;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** Serializes plans by their record components. A worker receives each plan once per session. */
final class PlanCodec {
  /** The parser bounds the depth of a statement, and so that of its plan. */
  private static final int MAX_DEPTH = Integer.MAX_VALUE;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          // The fields of a struct are property names.
                          .maxNameLength(Integer.MAX_VALUE)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .addMixIn(PlanNode.class, SealedType.class)
          .addMixIn(Expression.class, SealedType.class)
          .addMixIn(Distribution.class, SealedType.class)
          .addMixIn(Value.class, SealedType.class)
          .build();

  /** Tags each value of a sealed interface with the name of its record. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
  private interface SealedType {}

  private PlanCodec() {}

  static byte[] encodePlan(QueryPlan plan) {
    return MAPPER.writeValueAsBytes(plan);
  }

  static QueryPlan decodePlan(byte[] encodedPlan) {
    return MAPPER.readValue(encodedPlan, QueryPlan.class);
  }

  static byte[] encodeFragment(RecurringFragment fragment) {
    return MAPPER.writeValueAsBytes(fragment);
  }

  static RecurringFragment decodeFragment(byte[] encodedFragment) {
    return MAPPER.readValue(encodedFragment, RecurringFragment.class);
  }
}
