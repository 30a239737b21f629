package kestrel.protocol;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Items in the order in which they came, and in other orders on demand. Not thread-safe.
 *
 * <p>Most transactions leave before anyone asks for the best of them, so an item is sorted only
 * when its order is next asked for, or once many have come after it. Adding and removing the others
 * takes no search, and no question costs more for a longer line.
 */
public final class Lineup<T> {
  /** Where an item stands. Its owner keeps this, to remove it by. */
  public static final class Place<T> {
    private final T item;
    private final long number;
    private @Nullable Place<T> before;
    private @Nullable Place<T> after;

    private Place(T item, long number) {
      this.item = item;
      this.number = number;
    }
  }

  /** Another order of the same items. */
  public final class Order {
    private final NavigableSet<T> sorted;
    private final int mostUnsorted;
    private @Nullable Place<T> firstUnsorted;

    private Order(Comparator<? super T> comparator, int mostUnsorted) {
      this.sorted = new TreeSet<>(comparator);
      this.mostUnsorted = mostUnsorted;
    }

    /** For reading only. Until the next call it follows removals, but may lack what is added. */
    public NavigableSet<T> sorted() {
      sortAllBut(0);
      return sorted;
    }

    private void sortAllBut(int newest) {
      while (size - sorted.size() > newest) {
        Place<T> next = requireNonNull(firstUnsorted);
        if (!sorted.add(next.item)) {
          throw new IllegalStateException("the order cannot tell " + next.item + " from another");
        }
        firstUnsorted = next.after;
      }
    }

    private void added(Place<T> place) {
      if (firstUnsorted == null) {
        firstUnsorted = place;
      }
      sortAllBut(mostUnsorted);
    }

    private void removing(Place<T> place) {
      if (firstUnsorted == null || place.number < firstUnsorted.number) {
        sorted.remove(place.item);
      } else if (place == firstUnsorted) {
        firstUnsorted = place.after;
      }
    }
  }

  private final List<Order> orders = new ArrayList<>(0);
  private @Nullable Place<T> first;
  private @Nullable Place<T> last;
  private long added;
  private int size;

  /**
   * Call before anything is added. The comparator must tell any two items apart, by what does not
   * change while they are here.
   *
   * @param mostUnsorted bounds the work of one {@link Order#sorted}
   */
  public Order orderBy(Comparator<? super T> comparator, int mostUnsorted) {
    Order order = new Order(comparator, mostUnsorted);
    orders.add(order);
    return order;
  }

  public Place<T> add(T item) {
    Place<T> place = new Place<>(item, added++);
    place.before = last;
    if (last == null) {
      first = place;
    } else {
      last.after = place;
    }
    last = place;
    size++;
    for (Order order : orders) {
      order.added(place);
    }
    return place;
  }

  /** Call once for each place. */
  public void remove(Place<T> place) {
    for (Order order : orders) {
      order.removing(place);
    }
    if (place.before == null) {
      first = place.after;
    } else {
      place.before.after = place.after;
    }
    if (place.after == null) {
      last = place.before;
    } else {
      place.after.before = place.before;
    }
    // A dead place that the collector has promoted would keep all the later ones alive.
    place.before = null;
    place.after = null;
    size--;
  }

  public int size() {
    return size;
  }

  public @Nullable T oldest() {
    return first == null ? null : first.item;
  }

  /** Oldest first. Nothing may be added or removed while it is read. */
  public Stream<T> stream() {
    return Stream.iterate(first, Objects::nonNull, place -> place.after).map(place -> place.item);
  }

  /** How many have ever been added. */
  public long added() {
    return added;
  }

  /** Those that are still here of what came after {@link #added} was this, oldest first. */
  public List<T> addedSince(long count) {
    List<T> newest = new ArrayList<>();
    for (Place<T> place = last; place != null && place.number >= count; place = place.before) {
      newest.add(place.item);
    }
    return newest.reversed();
  }
}
