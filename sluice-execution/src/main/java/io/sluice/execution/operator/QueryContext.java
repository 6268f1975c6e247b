package io.sluice.execution.operator;

import io.sluice.columnar.Value;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.expression.CodeCacheQuota;
import io.sluice.expression.DictionaryMapping;
import io.sluice.expression.ExpressionEnvironment;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.TaskGroup;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the instances of one query attempt on one node share. Thread-safe. */
public final class QueryContext implements ExpressionEnvironment {
  private final List<Value> parameters;
  private final FormatSettings formatSettings;
  private final QueryMemory memory;
  private final TaskGroup taskGroup;
  private final IoExecutor ioExecutor;
  private final Map<Object, Object> sharedStates = new ConcurrentHashMap<>();

  public QueryContext(
      List<Value> parameters,
      FormatSettings formatSettings,
      QueryMemory memory,
      TaskGroup taskGroup,
      IoExecutor ioExecutor) {
    this.parameters = parameters;
    this.formatSettings = formatSettings;
    this.memory = memory;
    this.taskGroup = taskGroup;
    this.ioExecutor = ioExecutor;
  }

  @Override
  public List<Value> getParameters() {
    return parameters;
  }

  @Override
  public FormatSettings getFormatSettings() {
    return formatSettings;
  }

  @Override
  public QueryMemory getMemory() {
    return memory;
  }

  @Override
  public TaskGroup getTaskGroup() {
    return taskGroup;
  }

  @Override
  public DictionaryMapping.@Nullable Cache findMappingCache() {
    return findService(DictionaryMapping.Cache.class);
  }

  @Override
  public CodeCacheQuota getCodeCacheQuota() {
    return getSharedState(
        CodeCacheQuota.class, CodeCacheQuota.class, () -> new CodeCacheQuota(getMemory()));
  }

  public IoExecutor getIoExecutor() {
    return ioExecutor;
  }

  /**
   * Makes {@code service} available to operators. Before it creates instances, the worker registers
   * the attempt's splits, exchanges, spill space and result stream in this way.
   */
  public <T> void registerService(Class<T> serviceClass, T service) {
    sharedStates.put(serviceClass, service);
  }

  public <T> @Nullable T findService(Class<T> serviceClass) {
    return serviceClass.cast(sharedStates.get(serviceClass));
  }

  public <T> T getService(Class<T> serviceClass) {
    T service = findService(serviceClass);
    if (service == null) {
      throw new IllegalStateException("no service is registered for " + serviceClass.getName());
    }
    return service;
  }

  /**
   * Returns the state that the operators with an equal {@code key} share on this node, such as a
   * broadcast join table. The first caller creates it; {@code creator} must not call this method.
   */
  public <T> T getSharedState(Object key, Class<T> stateClass, Supplier<T> creator) {
    return stateClass.cast(sharedStates.computeIfAbsent(key, _ -> creator.get()));
  }
}
