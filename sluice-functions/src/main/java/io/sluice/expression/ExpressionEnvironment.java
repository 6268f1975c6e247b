package io.sluice.expression;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the expressions of one execution read besides their rows, and the resources that they use.
 */
public interface ExpressionEnvironment {
  /** Returns the values of the plan's parameters, by index. */
  List<Value> getParameters();

  FormatSettings getFormatSettings();

  QueryMemory getMemory();

  TaskGroup getTaskGroup();

  CodeCacheQuota getCodeCacheQuota();

  DictionaryMapping.@Nullable Cache findMappingCache();
}
