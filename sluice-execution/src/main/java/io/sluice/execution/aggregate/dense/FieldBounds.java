package io.sluice.execution.aggregate.dense;

import io.sluice.execution.aggregate.accumulator.DecimalFractions;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Bounds the counts and sums of a {@link DenseTable} before each batch, so that no loop checks for
 * overflow. A slot's sum is at most the sum of all magnitudes so far, and at most the greatest
 * magnitude times the slot's weight.
 *
 * <p>At first, one slot is assumed to have all rows, which costs the update loop nothing. Only once
 * the fields are too narrow for that, weights are <em>measured</em>.
 */
final class FieldBounds {
  private final List<Measure> measures;
  private final double[] maxMagnitudes;
  private final double[] totalMagnitudes;
  private final double[] bounds;

  /** The counts that have equaled the weight in every batch. */
  private final BitSet aliases = new BitSet();

  private boolean measuresWeights;
  private long maxWeight;
  private double batchWeight;

  FieldBounds(List<Measure> measures) {
    this.measures = measures;
    this.maxMagnitudes = new double[measures.size()];
    this.totalMagnitudes = new double[measures.size()];
    this.bounds = new double[measures.size()];
    for (int index = DensePlan.WEIGHT + 1; index < bounds.length; index++) {
      aliases.set(index, measures.get(index).kind() == Measure.Kind.COUNT);
    }
  }

  /** Includes a batch that is about to be added. Returns false if a sum could outgrow any field. */
  boolean tryIncludeBatch(MeasureInput[] inputs, int rowCount, IntPredicate equalsWeight) {
    batchWeight = inputs[DensePlan.WEIGHT].magnitude * rowCount;
    for (int index = 0; index < bounds.length; index++) {
      boolean isWeight =
          index == DensePlan.WEIGHT || (aliases.get(index) && equalsWeight.test(index));
      if (!isWeight) {
        aliases.clear(index);
      }
      maxMagnitudes[index] = Math.max(maxMagnitudes[index], isWeight ? 1 : inputs[index].magnitude);
      totalMagnitudes[index] += isWeight ? batchWeight : inputs[index].magnitude * rowCount;
    }
    return computeBounds();
  }

  boolean measuresWeights() {
    return measuresWeights;
  }

  /**
   * Tightens the bounds of the last batch, given the greatest {@code weight} of a slot before it.
   * Returns false if a sum could outgrow any field.
   */
  boolean tryStartMeasuring(long weight) {
    measuresWeights = true;
    maxWeight = weight;
    return computeBounds();
  }

  /** Records a bound on the weights of the slots that a batch has updated. */
  void recordWeight(long weight) {
    maxWeight = Math.max(maxWeight, weight);
  }

  boolean fitsLayout(FieldLayout layout) {
    for (int index = 0; index < bounds.length; index++) {
      if (layout.isAlias(index) != aliases.get(index)
          || !layout.getField(index).canHold(bounds[index])) {
        return false;
      }
    }
    return true;
  }

  FieldLayout createLayout() {
    return new FieldLayout(measures, bounds, aliases);
  }

  private boolean computeBounds() {
    double weight =
        measuresWeights ? (double) maxWeight + batchWeight : totalMagnitudes[DensePlan.WEIGHT];
    boolean fits = true;
    for (int index = 0; index < bounds.length; index++) {
      bounds[index] = Math.min(totalMagnitudes[index], maxMagnitudes[index] * weight);
      fits &= bounds[index] < (double) DecimalFractions.MAX_SUM;
    }
    return fits;
  }
}
