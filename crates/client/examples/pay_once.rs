// cargo run --example pay_once -- GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...

use std::path::Path;

use keyturn_chain::Action;
use keyturn_client::{Client, Light, Paid, Payment, ReferenceText, Teller, Together, Wallet};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [genesis, wallet, receiver, amount, reference, nodes @ ..] = &arguments[..] else {
        return Err("expected GENESIS WALLET RECEIVER AMOUNT REFERENCE NODE...".into());
    };
    let client = Client::start_briefly(Light::open(Path::new(genesis), nodes)?);
    let teller = Teller::open(&client, Wallet::open(Path::new(wallet))?).await?;

    let reference: ReferenceText = reference.parse()?;
    let action = Action::Pay { receiver: receiver.parse()?, amount: amount.parse()? };
    let payments = [Payment::new(reference, action)];
    match teller.pay(&payments, Together::Alone.into()).await?.remove(0) {
        Paid::Now(record) => println!("{:?} in block {}", record.outcome, record.height),
        Paid::Before(record) => {
            println!("{:?} earlier, in block {}", record.outcome, record.height)
        }
        Paid::Conflict(other) => return Err(format!("{} has this reference", other.id).into()),
        Paid::Refused(error) => return Err(error.into()),
    }
    Ok(())
}
